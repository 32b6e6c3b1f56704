# Half an hour at the peak, on many machines

## The questions

They were written before the machines were borrowed. One machine cannot hold 200 optimizing JVMs and three copies of 30 GB, and its loopback hides the cost of packets.
[The last run](four-stripes-at-the-peak.md) led to [spaced frames](../decisions/full-networks.md), [cheaper check-ins](../decisions/check-ins.md#cheaper-claims), [bounded replays](../decisions/restarts.md), and new rules for when the active's role moves.

1. Do four stripes now serve 137,000 `day` requests a second?
2. In 30 minutes with no fault, does an active change, does a call take over 1 s, and do the stores level off? Do the actives stay through the audit?
3. What do callers see when an active is killed, and when its machine is cut off?
4. How soon is a restarted server in step, and what do the more frequent snapshots cost?

The smallest cluster for that has 25 machines for the nodes and 12 for the servers, all of 8 cores.

## The runs

The machines were borrowed once, for 61 minutes and 300 core-hours. Both runs were of 3330a4bc, with TLS, 200 nodes of 64 threads, and 3 million sessions.

**The hosts were overloaded.** They withheld 11 to 18% of all processor time in each phase, against 4% at most in the last run. The worst machine for nodes lost 37 to 64% in each phase, and the worst server 16 to 36%.
There was no control on quiet machines. So these runs cannot say whether the new code is faster or slower than the old. They show how the heap behaves on starved machines.

| Run | Phases | Audit |
|---|---|---|
| 4 stripes of 12 GiB | 41 s at 100,000 a second. Ended there, since it could not keep up | None |
| 8 stripes of 6 GiB | 120 s each: 100,000; fifteen of 137,000 with no fault; two with a fault; a closed loop | Passed. No call threw |

## The answers

**1. Four stripes still do not serve the peak.** They served 70,000 to 109,000 a second, and 91,000 on average.
In one sample, the actives' main threads ran for 59 to 72% of the time, their backs for 11 to 37%, and their tunnels for 51 to 71%. The backs did have their threads.

**2. The 30 minutes were not uneventful.**

| Of the fifteen phases at 137,000 | Best | Median | Worst |
|---|---|---|---|
| Requests a second | 136,811 | 135,149 | 102,468 |
| p50, ms | 34 | 68 | 12,780 |
| p99, s | 3.5 | Over 1% unserved or slower than 60 s | The same |
| Unserved | 4,822 | 168,373 | 4,053,433 |

- A node that falls behind keeps its own queue, and one machine carries 4% of the load. That alone would explain the p99, but not the five phases whose median was over 0.8 s.
- **Actives handed over 31 times.** In 26 of those, the host had withheld 37% or more of that machine in the seconds before. In the other five its disk was several times slower than the mirrors'.
  So each had a cause. But many successors were soon starved too, and a burst of moves came with the two worst phases. Whether those moves paid [is doubtful](../bugs/active-changes-with-no-fault.md#starved-hosts).
- Eight more moved while the data was loaded, six of them for a slow disk. **None moved in the audit,** where all eight had last time. That audit took 6 minutes, against 2.3.
- **The stores were level,** through all those changes of active. The mean store's peaks were 4,901, 5,088, 5,240, 4,925, 5,157, 5,036, 5,156, 4,877, 4,796, 4,833, 4,813, 4,945, 5,031, 4,906, 4,821, 4,803 and 4,845 MiB, of 6,144.

**3. Check-ins were shorter, in three failovers of four.** The time until the p99 is normal cannot be read, since it was not normal before.

| | Killed | Cut off for 15 s | The role returns | A starved successor hands over |
|---|---|---|---|---|
| A successor serves, ms after the fault | 114 | 400 to 700 | | |
| From then until every node has checked in, s | 0.80 | 0.66 | 0.65 | 1.44 |
| The same in the last run | 1.31 | 1.33 | 0.78 and 1.52 | |
| Requests in the worst of the next five seconds | 103,000 | 68,000 | | |

The two worst seconds lacked the work of 0.5 s after the kill, and 0.8 s after the cut-off. The last run had 0.8 and 1.4. The targets are 0.3 and 0.8.
After the kill the role stayed with its successor, as intended. After the cut-off it returned, since the successor's machine had another active.

**4. A server with 4.7 GiB was in step between 44 and 61 s after its start,** under load. Its snapshot was loaded after 16 s. That is no better than the 60 s for 9 GiB in the last run,
so the estimate of [84 s for 30 GB](../decisions/restarts.md) is not confirmed. The cost of more frequent snapshots could not be told from the hosts' noise.

The closed loop served 163,000 requests a second, or 179,000 acquisitions. The last run had 211,000.

## What to try next

1. Measure the time that the hosts withhold under load, in the first minutes of a loan, and give such machines back.
2. Compare a starved active with what its mirrors would be under its load. An idle mirror always looks well.
3. Have nodes space their own frames, which are most of an active's packets.
