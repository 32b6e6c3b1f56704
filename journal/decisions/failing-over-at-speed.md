# Failing over at speed

## The problem

Killing the active near the peak stalled callers for 2 to 4 s, against a target of 0.5 s. An earlier
experiment had cut 0.66 s to 0.23 s by letting every server be the active once. So the suspect was
the new active's code, which a mirror never runs and its JVM has not compiled.

All runs are `booking` with 8 nodes of 96 threads on 32-core virtual machines. Those called *loaded*
shared the machine with builds, at a load of 60 to 120, so only their counts and CPU times mean much.

## Where the time goes

One loaded run each, at 60,000 requests/s.

| | Cold | Warmed |
|---|---|---|
| From the kill until a mirror serves | 130 ms | 82 to 104 ms |
| From then until all nodes have checked in | 126 ms | 77 to 117 ms |
| The new active's compilers, in the first second | 2.5 core-seconds | 1.7 to 1.8; 0.6 with a later synthetic load, at 50,000/s |

After that comes a backlog, and near the peak it is most of the stall. It had four causes.

1. **Uncompiled code on the new active.**
2. **Rechecks.** Each session's first use asks about 14 objects. We had been told that these were minor.
   But a lookup took about 400 ns, in cache misses that followed one another, so a recheck cost more than
   a whole request. Looking them up in groups left the new active 70% busy in its first second.
3. **The view's first garbage cycle**, which began 2 s later at eight times the usual pace. It now
   hurries only under 20,000 batches a second. Its effect was not measured apart.
4. **The nodes.** A recheck is one more round trip for the request. A node also walks its cache twice at
   the welcome (about 50 ms, loaded), and throws away about 45 compiled methods. Nodes have since come to [keep their copies](keeping-copies.md).

## Warming a mirror

| Option | Verdict |
|---|---|
| A scratch stripe in memory, with synthetic nodes, once the mirror is busy | Chosen |
| The same at start-up | Every test and idle cluster would pay, and shared code would be profiled on synthetic load first |
| A scratch stripe on real sockets | It would warm the network code too, but opens ports that nobody asked for |
| Real node cores as the load | Always in step with the protocol, but the server would depend on the client |
| Switchovers in turn | Each is a stall of its own |

The scratch stripe has three servers and fails over six times, since the compiler drops every branch
that it has not seen taken. The first synthetic load still left 58 such traps to fire in the real
failover. Resends, read grants, staggered check-ins and more locks left 52, but nearly half of those in
the network library. Garbage cycles were added after that count.

`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, with the like for speculation, left 4. We adopted
the two, and then took them out: the scratch stripe ran 30% slower with them (6.1 to 6.2 µs a batch against 4.7,
three pairs), and stalls were no shorter. Whether the warm-up's profile slows a server that later takes
over was not measured. The first active never warms up.

Asking for all copies in bulk after the welcome was tried once, before lookups were grouped. It kept the
new active saturated for a second, and the stall grew from 0.9 s to 1.5 s. With 200 nodes it would be
35 million lookups. It was not kept.

## Stalls

On an idle machine, with servers on 8 cores and nodes on 12. One run each.

| Offered | State before the fault | Cold | Warmed |
|---|---|---|---|
| 120,000/s, plain, before lookups were grouped | At capacity | 3.3 s, on the earlier JVM options | 2.4 and 2.6 s |
| 80,000/s, delegated, 28 s of warm-up | Nodes still compiling, and behind by 0.15 to 1.6 s | 2.1 and 1.0 s | 1.2 and 3.3 s; frozen, 3.6 s |
| 70,000/s, plain and shipped, 56 s of warm-up | A p99 of 12 to 14 ms; nodes compiling 40% of the time | not run | **1.06 s; frozen, 1.31 s** |

The target of 0.5 s is missed, and 1.5 s for a frozen active is met only at half the peak. In the last
row the nodes served 55,000 requests in the second after the kill and at most 87,000 later, so the backlog
outlasted the run.

The second row settles nothing: the state before the fault decides it. Loaded, at 50,000/s of plain code, a warmed
mirror gave a stall of 1.3 s, with a p99 of 0.5 s and normal again within 2.5 s. The slowest requests probably queue for the
hottest seat map.

A wiped mirror at 80,000/s left each second's p99 at 16 to 114 ms, against 14 to 86 before. It had not caught up after 11 s.
