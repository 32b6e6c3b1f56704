# A failover near capacity leaves a long backlog (open)

**Found** by a model, in the run at [the customer's size](../measurements/customers-size.md). After a stall of 2.9 s, three quarters of the load was served for 22 s. No call failed.

It repeats on one machine. Each row is one run of `bench booking --fault freeze-active` at 99fe21fb, with all processes on six cores.

| Nodes | Offered | Stall | Then | Prompt again after |
|---|---|---|---|---|
| 4 | 8,000 a second | 1.4 s | About 6,500 a second for 8 s, rising to 12,500 | 18 s |
| 24 | 3,000 | 1.3 s | 3,100 to 3,700 a second | 9 s |

**Cause.** Only spare capacity works a backlog off, and there is less of it just after a failover. Code that the new active and the nodes have yet to compile would fit, as [was measured before](../decisions/failing-over-at-speed.md).
In the second run a mirror's warm-up took 88 s, and ended after the fault.

**A guess that did not hold.** A hot lock that keeps moving was suspected. In the simulator, 60 nodes rushed for one seat map on four stripes while an active froze.
In three runs the lock moved at most nine times, and the rate was back within a second, with one later dip of a second.

**Compiled code, counted.** In one run of `day` on four full cores, with a frozen active and a warm-up that had nearly ended, the new active's JVM threw compiled code away 106 times in its first second.
It then compiled about 28 methods a second for 17 s, against 4 before. The places were spread over the network library, the loop and the locks, and no few of them stood out. The rate was 60 to 80% of the earlier one for 7 s. The cores could not quite serve the load before the fault either.

**Two actives on one machine** are the other suspect at 200 nodes, and [that is mended](active-changes-with-no-fault.md#two-actives-on-one-machine). Naming copies took a twelfth of a new active's time in `CrowdFailover`, and reviewing the list of holders a twenty-fifth.

**At 200 nodes** most of it was [the naming of copies](naming-copies-slumps-stripe.md) and [drains](slow-sections-drain-the-back.md), which are mended. The case below has two nodes and small caches, so those gain it little. After them three runs had 5, 4 and 2 slow seconds, where 5 pass. That is too near to call it fixed.

**Not done.** What is left is to make a new active faster, or to drop calls, which the promises forbid.

**Test.** The open case `busy-failover-leaves-backlog`.
