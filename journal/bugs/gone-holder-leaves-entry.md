# An active keeps an entry for a holder that has gone (open)

**Found** by the simulator, in one of 5,000 fresh seeds at 9956850d8. Another 5,000 had passed at 04f56b85d.

**Showed.** After all nodes had left, the audit found `SlowHolders.nodes` not empty (`DRAINS`). No answer was wrong.

**Cause,** from reading and not traced: `answered` and `hasWaitedForLock` make a connection's entry if there is none, also after `lost` has removed it.

**Fix.** Not tried. Both should pass over a connection that has closed.

**Test.** None yet. On that commit, `--stripes 3 --replay 1000912030387` shows it.
