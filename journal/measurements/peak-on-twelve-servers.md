# The peak on twelve servers

## The questions

They were written before any machine was borrowed. One machine cannot hold 200 optimizing JVMs and three copies of 30 GB, and its loopback hides the cost of packets.
[The table of 5a1543a9f](time-at-full-size.md) chose the changes.

1. Do four stripes serve 137,000 `day` requests a second once nodes space their frames, and calm is longer? What does each gain by itself, and what do they cost at a light load?
2. How much of the p99 at a light load is the network's own?
3. With the changes to hot locks and failovers: what do callers see at twice the peak, when an active is killed, and when a partition moves?
4. What is the highest rate on eight stripes?

The smallest cluster for that has 25 machines for the nodes, 12 for the servers and one for the driver, all of 8 cores.

## The runs

The machines were borrowed three times, for 341 core-hours in all. The first loan answered question 1, and is in [the decision](../decisions/spaced-frames.md).
The others ran `day` with TLS, 200 nodes of 64 threads and 3 million sessions, with the probes of [the last table](time-at-full-size.md#method). **Each figure is from one run.** No call threw.

| Run | Code | Stripes | Steal at the peak: nodes; actives; worst machine, % | Audit |
|---|---|---|---|---|
| A | 1bf00eda9 | 8 | 6; 11; 36 | Passed |
| B | 1bf00eda9 | 4 | 3; 3 | **None.** It was stopped by mistake as it began |
| C | d124600c9 | 4 | 9; 5; about 50 | Passed |
| D | d124600c9 | 8 | 18; 10; 60 | Passed |

d124600c9 adds the node's sleeping mutex, the shipping of a node's own crowd, and copies that outlast a move. Only fixes to refusals, caches and tasks followed it.
**The later code met worse hosts, and did worse.** Its slow machines were the starved ones, but no control on the same hosts rules out a regression. 5a1543a9f was not run again either, so its column comes from another day, and held more seats.

## The targets

| At 137,000 a second | 5a1543a9f | A | B | C | D | Target |
|---|---|---|---|---|---|---|
| Servers | 24 | 24 | **12** | 12 | 24 | 12: met only on quiet hosts |
| Served | 137,000 | 137,000 | 136,000 | 136,000 | 130,000 | |
| The median, ms | 20 | 23 | 23 | 44 | 34 | 7: missed |
| The p99, ms | 467 | 1,040 | 128 | 4,532 | 26,985 | 24: missed |
| The same with no wait for a thread | 155 | 214 | 128 | 447 | 398 | |
| The slowest call, s | | 2.7 | 0.6 | 3.2 | 14 | |
| Served of twice the peak | 231,000 | 259,000 to 272,000 | | 140,000 to 160,000 | 196,000 to 220,000 | 300,000: missed |
| A closed loop | | 222,000 | 201,000 | 106,000, as a move ended | 234,000 | |
| A killed active: all are welcomed after, s | 1.3 | 1.4 | 1.2 | 1.8 | 1.2 | |
| … copies are named after, s | 15 to 19 | 6.0 | 7.1 | 14 | 4.8 | |
| … half of the nodes have no backlog after; 90%, s | 16; 21 | 7; 9 | 6; 9 | Not in 43 s | 3; 6 | 3: missed |
| … the slowest call, s | 10.5 | 5.9 | 3.2 | 7.7 | 2.7 | 1.5: missed |
| Two moves: the slowest call, s | 61 | 7.1 | | 9.1 | 5.4 | 2: missed |
| … the median is normal after, s | About 60 | 10 and 34 | | Not in 75 s | 14 and 9 | |

The killed active was stripe 2's. That stripe had the two busiest seat maps in the first loan, which was not checked again.
The busiest map's holder served all that it was offered, up to 2,200 calls a second. [Its ceiling](../decisions/what-bounds-a-holder.md) was measured only on one machine: 8,500 to 9,900, and 7,000 after about 5 s at a new holder.

## The table

This is run D. The limits are counted as [before](time-at-full-size.md#1-the-table).

| Phase | Took | Limit | Half of the machines | 90% | The last | Long tail |
|---|---|---|---|---|---|---|
| Loading | 343 s | 27 s | 171 s | 192 s | 343 s | 151 s |
| Warm-up, until each node serves its share | Over 80 s | 17 s | 40 s | 49 s | Three never did | |
| Steady peak, 70 s: a machine's p99 | | 12 ms | 304 ms | 12 s | 38 s | 26 s |
| The same in run B, on four stripes | | 12 ms | 124 ms | 138 ms | 147 ms | 9 ms |
| An active is killed: a node is welcomed | 1.2 s | 0.07 s | 0.5 s | 1.0 s | 1.2 s | 0.2 s |
| … and has no backlog | | 0.2 s | 3.3 s | 5.6 s | 29 s; 32 nodes are not counted | 23 s |
| Audit | 84 s | 8 s | 29 s | 70 s | 84 s | 14 s |

Cells below are percentages of all cores up to the 90%: the nodes' machines first, and then the actives'. *Sending* is the tunnel, the machine's network agent and soft interrupts.

| Phase | Computing | Sending | On disk | Withheld | Idle | What request threads waited for, % |
|---|---|---|---|---|---|---|
| Loading | 31; 31 | 8; 19 | 0; 3 | 14; 10 | 48; 37 | A key's lock 41, the save 23, the new session's lock 20 |
| Warm-up | 65; 33 | 10; 21 | 0; 2 | 13; 10 | 12; 35 | A shipped seat 38, a save 21, a fare's key 10 |
| Steady | 41; 27 | 11; 22 | 0; 2 | 18; 10 | 30; 39 | A save 45, a shipped seat 15, the free count 14, a key 8, a session's lock 7 |
| The same in run B | 34; 30 | 9; 23 | 0; 1 | 3; 3 | 53; 43 | A save 60, the free count 11, a key 10, a shipped seat 6, a session's lock 6 |
| After the kill | 41; 30 | 11; 21 | 0; 2 | 16; 10 | 32; 38 | A save 40, catch-ups 17, a shipped seat 13 |
| Audit | 16; 16 | 4; 13 | 0; 1 | 5; 5 | 74; 65 | A key's lock, which brings its session, 75 |

**The last ones were slower machines.** In the steady phase the three that fell behind had 42, 49 and 60% steal. Two of them were also the last to load. Those with under 10% all had a p99 of 290 to 330 ms.

## What stands in the way

- **The network and the hosts.** At 5,000 requests a second a bare ping to an active took 2.8 ms, and 27 at p99, when a request took 9.7 and 65. A change needs two round trips in a row. So the median's target is about the least that an idle heap can do here, and most of the p99 is not ours.
- **A save takes 25 ms at the peak,** in run B, where a ping takes 5.5. Two such trips and the gaps between frames are most of that. With no gaps the packets queue instead.
- **An active of four has little to spare.** Its main thread ran for 60% of the time and waited for a core for 10%, with a flat profile. With 10% of its machine withheld, as in run C, that stripe had over half of all waits.
- **A move puts both of its stripes on one thread** (`ActiveView.needsBothHalves`), from its copy to the end of its erasing. In run C their main threads ran for 85 to 89% of the time, the backs stood still, and the heap served 100,000. So move partitions off the peak, or with eight stripes. This is part of `resize-stalls-callers`.
- **A failover still names every copy,** for 5 to 7 s, and covers do not count until then. Meanwhile catch-ups are up to half of all waits. Covers in the log would end that, and were not built.
- **A cold cluster has slow seats.** In its first half minute the slowest calls took 16 to 22 s. In run D one took 14 s at the peak, and that was not traced.
