# Time for which the active's machine is suspended is not counted (open)

- **Found** by a model that [compared the manual with its promises](../decisions/what-the-manual-promises.md), by reading. Nothing was run.
- **Shows:** if there is no failover, web sessions and cache entries outlive their time, and tasks are late.
- **Cause:** the stripe counts by monotonic clocks, which stand still then. `HeapClock.jumpMillis` takes the difference for a jump of the date, and removes it.
- **Fix:** none built. [wrong-clock-at-restart](wrong-clock-at-restart.md) weighs two.
- **Test,** expected to fail: `ExpiryTest.theTimeForWhichTheActivesMachineWasSuspendedIsAdded`.
