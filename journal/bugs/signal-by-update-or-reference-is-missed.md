# Four kinds of signal do not count as setting off work (open)

- **Found by:** an independent, model-run test of the fix of `plain-exception-hides-set-off-work`.
- **Shows:** a block wakes a worker with an unshared `AtomicReference.updateAndGet`, `optional.ifPresent(reference::set)`, `optional.ifPresent(future::complete)` or `FutureTask.run`. The worker saves, and the node is then paused past its lease. The block gets a plain `LeaseExpiredException`, so a repeat does that work twice. A direct `set` gives `PartlySavedException`.
- **Cause:** `SynchronizingWeaver` takes every update by a function for adding to a counter. The hooks are at the application's call sites, so those method references have none. `SignalHooks.completing`, which is in the JDK's futures, does not call `setOffWork`.
- **The release, `45bfa442`:** not run. By its manual, it counts none of these signals.
- **Why it is open:** it was found late, and time ran out.
- **Test:** the open case of this name.
