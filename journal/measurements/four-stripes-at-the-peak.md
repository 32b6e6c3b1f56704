# The peak on four and eight stripes, after the work on failovers

## The questions

They were written before the machines were borrowed. One machine has shown each change by itself. It cannot hold 200 optimizing JVMs and three copies of 30 GB, and its loopback hides the cost of packets.

1. Do 12 servers, as four stripes, serve `day` at 150,000 acquisitions a second from 200 nodes with TLS? Earlier runs needed 24. If they do not, what limits them?
2. With no fault, does an active change, does a call take over 1 s, and do the stores level off?
3. What do callers see when an active is killed, and when its machine is cut off, now that check-ins are small and mirrors know the grants?
4. How soon is a restarted server with a full store in step?
5. What is the highest rate, and does the busiest seat map still collapse there?
6. When 200 nodes offer one lock four times what it can serve, does it keep its rate, serve them fairly, and recover?

The smallest cluster for that has 25 machines for the nodes and 12 for the servers, all of 8 cores.

## The runs

The machines were borrowed once, for 28 minutes and 142 core-hours. Hosts withheld 4% at most, on average, of any machine. All runs had TLS, and 200 nodes of 64 threads with 2.5 GB each, or 1 GB for `hot`.

| Run | Commit | Phases | Audit |
|---|---|---|---|
| `day`, 4 stripes of 12 GiB, one server a machine | b72d032c | 90 s at 100,000, and 90 s at 137,000 with a killed active. Ended there, since it could not keep up | None |
| `day`, 8 stripes of 6 GiB, two servers a machine | a506b0a1 | 80 s each: 100,000, six of 137,000, a closed loop | Passed |
| `hot`, 8 stripes | a506b0a1 | 10 s each: a closed loop, 500,000, 40,000 | Passed |

[Another page](many-machines-at-a506b0a1.md) has the tables of the last two. The released code was not run on these machines, so the comparisons below are between different sets of machines.

## The answers

**1. Four stripes do not serve the peak here.** They served 70,000 to 113,000 a second, and kept up with 100,000 only after 30 s of it.

- An active's main thread was 89% busy at 25,000 requests a second. That is 35 µs each, against 6 with 8 nodes on one machine.
- Its profile is flat: ending a pass took 54%, of which applying saved records was 29, and reading nodes' messages 23. The dearest single method, `IdTable.seek`, took 7.
- **The back never took its own thread,** since its share stayed under the 35% at which it does. That rule ignores how busy the front is.
- The active sent 30,000 data segments a second and received 37,000, so a frame carried about one request. The tunnel's one thread was 83 to 92% busy, and a ping took 8 to 14 ms. Which of the two limits comes first was not separated.
- The nodes' machines were two thirds idle. A third of their threads waited for saves, and a fifth for a seat map. The two busiest maps made nine tenths of the long waits for a map.

**2. With no fault, eight stripes were steady under load, but not under the audit.**

- In 325 calm seconds at 137,000, the median second had a p99 of 126 ms and the worst 606. In the release's run, one second in twelve was over 1 s. But 38 seconds still had a call of over 1 s, and the longest took 2.0. Their cause was not traced.
- No active changed with no fault in eleven minutes of load. Then 32 auditing nodes read the whole heap, and within 27 s **all eight actives handed over,** each because "its links to the nodes keep stalling". That rule blames the network when bulk answers fill the links. The bug is [open again](../bugs/active-changes-with-no-fault.md).
- The mean store, in MiB, every minute or so from the first phase: 4,461, 4,544, 4,646, 4,755, 4,796, 4,905, 4,938, 5,058, 4,954, 5,061, 4,731, 4,911. It was 4,346 once the load had ended. Cycles ended through four changes of active. So it turned at 82% of its capacity, but eleven minutes do not show that it stays level.

**3. Failovers are shorter, and their backlog is not.**

| | Killed | The role returns | Cut off | The role returns |
|---|---|---|---|---|
| A successor serves, ms after the fault | 90 | | About 530 | |
| From then until every node has checked in, s | 1.31 | 1.52 | 1.33 | 0.78 |
| Free locks granted meanwhile | 1,502 | 1,869 | 552 | 1,085 |
| Requests in the worst second | 62,355 | 70,447 | 21,655 | 82,112 |
| p99 is normal again | 11 s | Not seen: the phase ended, with 26,627 unserved | About 47 s, with the return | |

The release stalled for 2.1 s in both cases, and was normal after 10 and 33 s. The manual's "work lost" is the shortfall of the two worst seconds, over the offered rate.
Check-ins still take as long as 1.3 s, though they no longer name copies. What remains in them is a million claims. After the cut-off the heap served only 77,000 to 128,000 a second for 16 s, and why is not known.

**4. A server with 9 GiB was in step about 60 s after its start,** under load. It took 5 s to scan its log, 10 to load a snapshot of 3.8 GB, and 45 to replay 5 GB and catch up. At that pace 30 GB takes over three minutes, against a target of 90 s.
It also warned that its main thread was held up, which at a start is no news.

**5. The closed loop served 211,000 requests a second, or 232,000 acquisitions,** with 64 threads a node, and did not decay in 80 s. Actives' main threads were 67 to 85% busy, and their tunnels 72 to 93%. The target is 300,000 on four stripes.

**6. An overloaded lock keeps 96% of its rate,** and each node gets 0.95 of its share. It was offered 2.9 times what it serves, and not four: with all 12,800 threads waiting, more would only lengthen the harness's own queue.
The first second after that had a p99 of 34 ms. The harness drops its queue between phases, so that shows the lock's recovery alone.

## What to try next

1. Give the back its thread when the front is saturated, whatever its own share.
2. Count no complaint from a node whose link is full of answers that it asked for.
3. Let a node work before its idle claims are read, now that the log lists who may hold what.
4. Put off the role's return until the load is light, unless two actives share a machine.
5. Trace the 16 s after a cut-off.

Steps 2 and 4 are [built](../bugs/active-changes-with-no-fault.md). For step 3, claims became [cheaper to read](../decisions/check-ins.md#cheaper-claims) instead. Step 5 has [two suspects](../bugs/busy-failover-leaves-backlog.md).
