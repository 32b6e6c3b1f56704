# Four kinds of signal did not count as setting off work

- **Found by:** an independent, model-run test of the fix of `plain-exception-hides-set-off-work`.
- **Shows:** a block wakes a worker with an unshared `AtomicReference.updateAndGet`, `optional.ifPresent(reference::set)`, `optional.ifPresent(future::complete)` or `FutureTask.run`. The worker saves, and the node is then paused past its lease. The block gets a plain `LeaseExpiredException`, so a repeat does that work twice. A direct `set` gives `PartlySavedException`.
- **Cause:** `SynchronizingWeaver` takes every update by a function for adding to a counter. The hooks are at the application's call sites, so those method references have none. `SignalHooks.completing`, which is in the JDK's futures, does not call `setOffWork`.
- **The release, `45bfa442`:** not run. By its manual, it counts none of these signals.
- **Fix:** the class that the JVM makes for a method reference gets the same hooks as a call. An atomic's update by a function counts. So does giving any future its outcome, unless that only ends one of the section's own tasks.
- **Cost:** a block that keeps a maximum with `accumulateAndGet`, or in which a library completes a future, is told to look, and not just to repeat.
- **Tests:** `RethrownRefusalsIT.soDoesASignalThatMayWakeAWorker`, and the case of this name.
