# A read that nothing rested on refused the second half of a transfer (its cause is removed)

- **Found** by an independent, model-run test of the fix of [singleton-monitor-two-nodes](singleton-monitor-two-nodes.md).
- **Showed:** under a service's monitor, a debit was saved, a statistic's `hit()` was called, and the credit was refused: 19 of 71 transfers. It was never released.
- **Cause:** every field that the thread had read since its last write counted, also one whose result was dropped.
- **Fix:** b3bdb4bf spared this program, but not the dropped result of a getter. The whole check was then removed.
- **Test:** that commit's `PremisesIT`, which went with it.
