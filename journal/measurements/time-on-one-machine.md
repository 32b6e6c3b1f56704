# Where the time goes on one machine

Two things were traced: a lock that moves amid other work, and `booking`'s slowest requests. [waiting-for-a-processor.md](../decisions/waiting-for-a-processor.md) has the changes that followed.
**Both are mostly waits for a node's processor. The tails are shorter now, and both targets are still missed.**

## Method

Machines had 32 EPYC cores, with the servers on 8 and 8 nodes on 12. A patched build had each process log its steps by the shared clock, and the logs were joined afterwards. Every audit passed.
*Before* is db38e3adc, and *after* has the node of 435fb2a8d. Each trace is one run, on its own machine, so small differences mean nothing. The host withheld 1 s of each run before, and 3 and 11 s after.

## A lock that moves: `shop`, closed loop

These are the three most awaited trains. Alone, a lock changes hands 1,500 times a second, which is the limit. A section computes for 0.17 to 0.19 ms.

| Step | Before: median, ms | Mean | Slowest 1% | Share of the time | After: median | Mean | Slowest 1% | Share |
|---|---|---|---|---|---|---|---|---|
| **An early grant reaches the node's core** | 2.0 | 3.3 | 45 | 22% | 1.6 | 2.1 | 8.1 | 16% |
| **Any other grant does** | 1.9 | 2.6 | 9.3 | 8% | 1.5 | 1.9 | 6.4 | 8% |
| From the recall, which mostly comes with it, to a thread's entry | 0.1 | 0.7 | 11 | 5% | 0.3 | 0.6 | 4.8 | 5% |
| A thread that has the lock begins to run | 0.005 | 0.2 | 5.2 | 5% | 0.006 | 0.3 | 4.5 | 8% |
| A section | 0.17 | 1.2 | 17 | 29% | 0.19 | 0.9 | 9.6 | 22% |
| Of that, computing | 0.15 | 0.17 | 0.5 | 4% | 0.17 | 0.19 | 0.5 | 5% |
| **Of that, a wait for the mutex** | 1.2 | 2.7 | 19 | 14% | 0.7 | 1.5 | 9.8 | 8% |
| Of that, a fetch, in one section of 22 | 2.5 | 3.6 | 17 | 4% | 3.1 | 3.7 | 9.9 | 4% |
| Its release, with its batch | 0.03 | 0.04 | 0.2 | 1% | 0.03 | 0.06 | 0.4 | 1% |
| The next thread enters | 0.04 | 0.5 | 7.7 | 7% | 0.1 | 0.7 | 7.4 | 8% |
| The return reaches the active | 0.14 | 0.25 | 2.4 | 2% | 0.15 | 0.28 | 2.0 | 3% |
| A mirror holds the batches | 0.3 | 0.4 | 1.9 | 3% | 0.4 | 0.5 | 1.7 | 4% |
| Idle, or awaiting a save | | | | 15% | | | | 21% |
| Hand-offs a second, for each lock | 98 | | | | 119 | | | |
| Requests a second, and their p99 | 33,200 | | 82 | | 35,100 | | 58 | |

The nodes' cores were 94% and 92% busy. **So the processors set `shop`'s rate, and the lock sets its tail.** Threads spent 36% of their time waiting for locks, and then 28%. The busiest train had 19, and then 13, of those points.
The slowest steps are as long as a node's young collection, which takes about 60 ms here.

## `booking`, open loop, 64 threads

The limit is [the skeleton's](../decisions/rebuilding-the-request-path.md) 26 µs on a node.

| | Before: 75,000 a second | 100,000 | After: 75,000 | 100,000 |
|---|---|---|---|---|
| A request: median; p90; p99, ms | 2.6; 5.9; 15 | 4.8; 12; 58 | 2.7; 5.4; 11 | 3.7; 8.1; 17 |
| A save, as its node sees it: mean, ms | 2.7 | 4.1 | 2.5 | 3.2 |
| Of that, from a sealed block to a saved one | 1.0 | 1.1 | 1.0 | 1.0 |
| Of that, a force | 0.35 | 0.38 | 0.37 | 0.36 |
| The network thread's visits with frames, a second | 3,800 | 4,000 | 1,700 | 1,200 |
| Its time in them, asleep or displaced too | 58% | 83% | 47% | 64% |
| Node CPU, µs | 135 | 111 | 132 | 105 |
| The nodes' cores are busy | 84% | 92% | 82% | 88% |

A request of over 10 ms is counted under the first row that came during it, or in the 10 ms before. That shows company, and not cause. Cells are % of all requests.

| It met | Before: 75,000 | 100,000 | After: 75,000 | 100,000 |
|---|---|---|---|---|
| A pause of its node, or a tick of over 3 ms | 0.24 | 0.47 | 0.26 | 0.48 |
| A pause of the active | 0.08 | 0.81 | 0.13 | 0.33 |
| A force of over 3 ms | 0.18 | 0.57 | 0.05 | 0.27 |
| The front or the back busy for over 3 ms | 0.02 | 2.0 | 0.10 | 0.22 |
| Another block that took over 4 ms to save | 0.15 | 0.20 | 0.02 | 0.22 |
| A pause of another node | 0.13 | 0.64 | 0.02 | 0.26 |
| **A visit of its network thread of over 3 ms** | 0.73 | 1.1 | 0.44 | 1.8 |
| **None of these** | 1.1 | **8.0** | 0.49 | 2.3 |

Both phases at 100,000 had a snapshot. The servers' suspects together meet about a quarter of the slow requests, or fewer. Page faults were not counted.
All nodes are slow at once because all are equally near their limit: 64 threads run out at a mean of 5.1 ms. In the last row, 53% of the time at 100,000 was a wait for a free thread, and now 26%.

## Against 5a1543a9f

Plain builds took turns, the old one first. All had `--server-cpus 0-7 --node-cpus 8-19`. `booking` ran with the first change alone, and the others with both.

| | 5a1543a9f | New |
|---|---|---|
| `booking --threads 64 --rate 75000,100000,0 --seconds 8 --warm-up 30`: p99 at 75,000, ms | 18.3 / 10.2 / 21.6 | 12.1 / 12.2 / 10.9 |
| At 100,000 | 24.8 / 13.3 / 395 | 17.2 / 20.2 / 14.5 |
| Closed loop, thousands a second | 161 / 181 / 145 | 168 / 156 / 169 |
| `shop --seconds 10 --warm-up 35`, thousands a second | 32.5 / 38.4 / 37.0 | 39.5 / 35.6 / 45.5 |
| Its p99, ms | 70 / 63 / 64 | 50 / 52 / 44 |
| `hot --in-place 100 --seconds 8 --warm-up 25`, thousands a second | 11.9 / 11.4 / 11.2 | 12.1 / 12.1 / 11.2 |
| The same, with the first change alone | 11.9 / 12.5 / 11.0 | 11.7 / 11.3 / 12.1 |

The host withheld 34 s in the old build's third `booking`, and under 2 s in each other run. **Only `shop`'s p99 has ranges that do not overlap.** Hazelcast was not run again.

## What stands in the way

- **`shop` at 54,000** allows 220 µs on 12 cores, and a request takes 244 to 302. In a profile, the compiler and reading the basket each had about a sixth, and no method of ours had over 1.3%.
- **`booking` at 200,000** allows 60 µs, and an open loop takes 100 to 105. Its 512 threads would also need a mean of 2.6 ms.
- Each step of a hand-off still queues for a processor. Java cannot give a thread a higher priority without privileges.
