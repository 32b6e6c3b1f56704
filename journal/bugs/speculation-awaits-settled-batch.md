# A speculation waits for a batch that is already settled (fixed)

[The check of the promises](../decisions/checking-the-promises.md) found a thread that never returned.

`Speculations.awaitObstacle` asks to be woken when an object's newest overlay is settled. A batch over several stripes can be settled by one stripe's word,
while its overlay stays until the object's own stripe answers. Nothing then wakes the thread before the next welcome or outage.

`StripeSpeculationScenariosTest.oneThatMeetsASavedBatchsUnansweredPartGoesOn` shows it. The fix is that `awaitObstacle` ignores a settled batch. It has no known cost.
