# An overloaded heap could not move partitions

**The problem.** A lull had 250 ms for both its rounds. In [the check of the promises](../decisions/checking-the-promises.md), calls on full cores took 0.7 to 1.4 s, and all 88 lulls failed.

These options were reasoned, not measured.

| Option | Result |
|---|---|
| Double the whole lull after each failure | Every caller would stall for as long as the slowest call, or a paused node |
| Hold nothing for long while calls end, and give that round no limit of its own | Chosen. After 200 ms a new caller takes its lock itself, which is slower on a hot lock, but never stops |
| The same for batches | Impossible: they must stop. So their round has its own 250 ms, and doubles after each try that runs out, up to 4 s |

Neither applies while the source cannot reach some stripe. A call or batch that needs that stripe cannot end, so a longer lull would only stall the healthy ones.
A move is still called off after 30 s, so one call that lasts longer defeats it, and the command tries again.

At 7a709c6b, the check ran the fault `move` at the usual pace, on three stripes and four cores, with no web nodes and seed 602480709. Both moves ended within 38 s in all, and no check broke.

**Tests.** `MoveScenariosTest.itGetsThroughThoughANodeTakesHalfASecondToAnswer`, and `StripeCallScenariosTest.aMoveWaitsTwoSecondsForASlowCall_andThenLetsOtherCallersGoOn`.

**Later.** Callers that took their locks [collapsed the hot ones](move-queues-hot-locks.md). They now wait, and the round of calls has 2 s more in each try.
