# A rendering's walk misses the `clear` of a task that it has awaited (open)

- **Found** by an independent, model-run test of the core, and seen in 45bfa442 too.
- **Showed:** inside `toString`, `size` and a walk still had the entries, while `get` found none. Outside a rendering all were right.
- **Cause,** by reading: a walk takes no lock, so it stays in the rendering's moment, which no wait ends.
- **Fix:** none was tried. After a wait, the walk could count as a lock.
- **Test,** expected to fail: `AwaitedClearIT.soDoesARendering`.
