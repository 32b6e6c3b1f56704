# What the slowest 1% of `booking` meet in an open loop

## The problem

`booking` served about 165,000 requests a second in a closed loop, but at 100,000 in an open loop its p99 was 28 to 35 ms. A request also cost a node 105 µs there, against 55 to 67.
**The processor time is now accounted for, and several suspects for the tail are ruled out. Nothing that was tried shortens it, so the product is unchanged.**

All runs are at full size on 32 quiet EPYC cores: 8 nodes of 64 threads on 12 cores, and the servers on 8. Every audit passed.

## The processor time

These are the kernel's own counts for each thread, at 100,000 a second and in the closed loop of the same run.

| For one request | Open | Closed |
|---|---|---|
| Callers, µs | 78 | 49 |
| Their switches | 2.1 | 1.0 |
| Their wait for a processor, µs | 447 | 334 |
| The network thread, µs | 29 | 18 |
| Its switches | 0.34 | 0.13 |

An open loop adds the harness's own sleep until a request is due, and more and smaller frames. In a small profile the kernel was 43% of the node, against 32%, and that sleep alone was 16%.
So the cost falls as the rate rises, to 88 µs at 125,000, and the cores are nine tenths full at either rate. Hazelcast's clients take 95 µs at 100,000.

## The tail

Each node logged its requests of over 10 ms. Those that overlapped made an episode, which was matched with every JVM's safepoints and with samples of the compilers' threads.
Cells are three phases of 10 s in one run, at 100,000 a second and after 30 s of warm-up.

| Over 10 ms, % of all requests | As it is | `-Xmn300m` | JDK 25, virtual threads |
|---|---|---|---|
| From a pause of their own node | 0.3; 0.3; 0.2 | 0.3; 0.7; 0.6 | 0.5; 0.3; 0.3 |
| From a server's pause | 0.8; 0.6; 0.2 | 0.7; 0.3; 0.3 | 0.4; 0.1; 0.1 |
| On a few nodes, while theirs compiled | 0; 0; 0.1 | 0.6; 0.4; 0.1 | 0.5; 0.2; 0.2 |
| On a few nodes, with no such cause | 0; 0.3; 0.9 | 1.1; 1.2; 1.5 | 0.8; 0.4; 0.6 |
| **On most nodes at once, or for over a second** | **18; 9; 5.9** | 7.0; 1.4; 1.2 | 1.1; 0.2; 0.8 |
| p50, ms | 5.0; 4.1; 3.8 | 3.8; 2.8; 3.0 | 2.8; 2.4; 2.6 |
| p99, ms | 48; 29; 19 | 30; 17; 15 | 15; 10; 13 |
| p99 at 125,000 | 40 | 32 | 16 |
| Closed loop, thousands a second | 148 | 175 | 178 |

A pause or a compiler inside a longer episode is counted in the last of those rows. The columns are single runs, and closed loops vary by as much from run to run.

- **Few slow requests begin with a pause.** Most are slow on all nodes together, and a third to two thirds of their time is a wait for a free thread.
- **The tail follows the median.** 64 threads serve 12,500 requests a second only while a request takes under 5.1 ms. A change takes 3 to 4 ms. A change of another node's session waits twice, takes 6 to 8 ms, and is 6% of all requests.
  So the p99 is about that kind's 85th percentile, and a save that is a millisecond late uses up the threads. What makes saves late on all nodes at once was not traced.
- At 200,000 a second those threads need a mean of 2.6 ms, on cores that allow 60 µs.

## What was tried

Variants took turns in one run at 110,000 a second, in five phases of 2 s each. Each phase starts its threads anew. The last three were set from outside the JVM, as upper bounds.

| Variant | A change's median, ms | p99, ms | Node CPU, µs |
|---|---|---|---|
| As it is | 3.0 to 4.6 | 12 to 27 | 96 to 102 |
| A caller reads the socket before it sleeps | 3.2 to 4.4 | 13 to 24 | 94 to 102 |
| That, and the network thread reads only once a millisecond | 5.2 to 6.0 | 19 to 38 | **82 to 84** |
| 0.5 ms between writes, in place of 0.2 | 3.1 to 4.7 | 14 to 31 | 95 to 102 |
| The network thread at nice -15 | 2.7 to 3.3 | 15 to 25 | 91 to 102 |
| The network thread with a slice of 0.1 ms | 3.5 to 4.7 | 23 to 52 | 97 to 104 |
| `SCHED_BATCH` for all other threads | 2.9 to 3.5 | 14 to 29 | 92 to 97 |

The first three trials are commit f2fe6e20. The second saves a sixth of the processor time, but costs 2 ms.

**Wrong guess:** that the network thread's [wait for a processor](where-a-save-waits.md) makes the tail. It does wait half of the time, 130 µs for each turn. But with the highest priority a save is only about 0.5 ms shorter, and the p99 is the same.

## What to follow next

Moving a session's lock takes about 3 ms, also with that priority, though it is four hops and mostly no force. The request waits for company on its node, and each hop for a pass of the active or a frame. Those steps have not been timed apart.
