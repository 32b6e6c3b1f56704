# A shipped section could be saved without its log lines

- **Found** by a model that [compared the manual with its promises](../decisions/what-the-manual-promises.md), by reading.
- **Showed:** a block printed a line, and was saved. If its node died or got `OutcomeUnknownException` just then, the line was never written. In place, it would have preceded the save.
- **Cause:** the caller of a [shipped section](../decisions/shipping-sections-that-log.md) prints only once it has the answer (`OutputTurn`).

| Option | Result |
|---|---|
| Keep a section that logs in place | Took a hot lock from 16,000 sections a second to 200 |
| Save a run, and leave its locks, only once its callers have printed | Not built. It adds a round trip, a paused caller stalls the lock for a lease, and a run that is then refused has printed lines that are untrue |
| Pass a confirmation from each caller to its holder | Not built. The stripe would have to remember who ran what, through a failover too |
| The holder keeps the lines, and asks the stripe | Chosen |

The stripe already saves each answer until its caller confirms it. A caller now confirms only after printing. Twice a second, a holder asks what became of the calls whose lines it keeps (`KeptLines`).
It prints those that took effect, and whose caller expired without confirming them. The stripe stores nothing new, so a failover changes nothing.

A caller that was only paused would then have its lines printed twice, which no pause did before. So the holder waits 10 s, in which the caller's next incarnation confirms for the last.
After an `OutcomeUnknownException` the caller's own node prints, when the answer comes: only it has the loggers of the section's inputs.

- **Cost:** for each section that logs, the holder keeps its lines for under a second, and its number goes to the stripe and back once or twice. Other sections pay one test. It was not timed.
- **Left, and not to be fixed:** printing and confirming cannot be one step. So the lines of a dead caller's last 0.25 s can appear on both nodes, as can those of one that stays away for over 10 s after its lease. The holder's warning says so.
  The lines are lost if the holder is gone too before it has printed them, or cannot reach the stripe for the 30 s that it keeps the answers. Below level 3 the holder keeps none.
- **Tests:** `LostLogLineIT`, `CallsTest.aCallIsOrphanedIfItTookEffectAndItsCallerExpiredWithoutConfirmingIt`, `StripeCallScenariosTest.theNodePrintsForACallerThatHasGivenUp`.

A second, model-run reading agrees that a death between printing and confirming must double a line or lose it. The loss when the holder is gone too has no such proof: the stripe could keep the lines for a third node, at a cost.
