# Half of a call on a kept copy was saved (fixed)

- **Found** by a model acting as a tester of the web sessions' fixes.
- **Showed:** in 4 s a cart had a count of 173 and 195 items.
- **Cause:** [the barrier on writes to kept copies](late-change-to-copy-is-lost.md) saved each write alone, so another request got between two of them.
- **Fix:** the barrier is undone.
- **Test:** `CopiesIT` runs such a program.
