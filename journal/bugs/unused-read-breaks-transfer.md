# A read that nothing rested on refused the second half of a transfer (partly fixed)

- **Found** by an independent, model-run test of the fix of [singleton-monitor-two-nodes](singleton-monitor-two-nodes.md).
- **Showed:** under a service's monitor, a debit was saved, a statistic's `hit()` was called, and the credit was refused: 19 of 71 transfers. 45bfa442 refuses none.
- **Cause:** every field that the thread has read since its last write counts, also one whose result is dropped.
- **Fix:** reads of an object that the thread has changed under the same shared lock do not count.
- **Still open:** a dropped result of a call that only reads. The check stays, since a silent oversell is worse than a refusal that names its remedy.
- **Test:** `PremisesIT.norTheRestOfAnObjectThatItHasChanged`. `norAReadWhoseResultIsDropped` is expected to fail.
- **Cost:** a sale that rests on such a read is not checked.
