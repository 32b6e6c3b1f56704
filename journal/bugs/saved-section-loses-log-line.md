# A shipped section can be saved without its log lines (open)

- **Found** by a model that [compared the manual with its promises](../decisions/what-the-manual-promises.md), by reading. Nothing was run.
- **Shows:** a block prints a line, and is saved. If its node dies or gets `OutcomeUnknownException` just then, the line is never written. In place, it would have preceded the save.
- **Cause:** the caller of a [shipped section](../decisions/shipping-sections-that-log.md) prints only once it has the answer (`OutputTurn`).
- **Fix:** none. Keeping such sections in place took a hot lock from 16,000 a second to 200.
- **Test,** expected to fail: `LostLogLineIT`.
