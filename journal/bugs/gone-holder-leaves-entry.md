# An active kept an entry for a holder that had gone

**Found** by the simulator, in one of 5,000 fresh seeds at 9956850d8. Another 5,000 had passed at 04f56b85d.

**Showed.** After all nodes had left, the audit found `SlowHolders.nodes` not empty (`DRAINS`). No answer was wrong.

**Cause.** `answered` and `hasWaitedForLock` made a connection's entry if there was none, also after the connection had closed and `lost` had removed it.

**Fix.** Both keep nothing for a closed connection. It costs nothing.

**Test.** `SlowHoldersTest`. On that commit, `--stripes 3 --replay 1000912030387` fails without the change and passes with it.
