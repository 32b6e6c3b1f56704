# A rendering can read two moments (open; no fix is possible)

- **Shows:** a rendering reads `free`, waits for input while one batch changes `free` and `sold`, and then calls a synchronized getter for `sold`. It prints the old `free` and the new `sold`.
- **Cause:** the fix for [rendering-misses-saved-change](bug-rendering-misses-saved-change.md). Before it, the getter gave the old `sold`, though the change had been saved before its lock was taken.
- **Why it stays:** `fresh` demands the new value there, and `moment` the old one. The first is the stronger promise, and gives what one JVM gives. Throwing would fail correct renderings beside any busy writer.
- **Test:** `OneMomentIT.suchARenderingShowsOneMoment` is expected to fail.
