# A removal passed a slow `computeIfAbsent`, and was lost (fixed)

- **Found** by a model acting as a tester of the clients.
- **Showed:** a cache took 1.5 s to load an old value. A `remove` meanwhile returned null after a second, and every node was served the old value for good.
- **Cause:** `remove`, `replace` and `computeIfPresent` first look whether there is anything to do. The fix for `lock-free-read-deadlocks` let that look go round the writer, as `get` does.
- **Fix:** their look waits, as the JDK's does. `putIfAbsent` and `computeIfAbsent` still find a present key as a read would.
- **Broken by a second model:** `entrySet().remove` still began with a plain read, which is mended. `clear-passes-slow-load` is left.
- **Test:** `ReadsBesideWritersIT.aRemovalWaitsForAFunctionThatAReadHasGoneRound`.
- **Cost:** such a call can deadlock with a function that waits for its thread, as in one JVM.
