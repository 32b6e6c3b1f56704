# A task's read hides its holder's lost update (open; a fix is left to try)

- **Found** by a model acting as a tester of other fixes.
- **Shows:** two sales were confirmed and one counted, when a thread that the service had started read the counter between the service's read and write.
- **Cause:** since the fix of `task-under-unshared-lock`, the holder and its tasks have one table of what was seen, and a later read replaces an earlier one.
- **Left to try:** a table for each thread, as for `sibling-read-refuses-write`.
- **Test:** the open case of this name.
