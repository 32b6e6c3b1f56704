# Writes to a kept copy stalled or threw (fixed)

- **Found** by a model acting as a tester of the web sessions' fixes.
- **Showed:** a loop of 26 ms took over 25 s, and a write inside `heap.snapshot` threw.
- **Cause:** [the barrier on writes to kept copies](late-change-to-copy-is-lost.md) made a locked save of the whole copy for each write.
- **Fix:** the barrier is undone.
- **Test:** `CopiesIT` runs such a program.
