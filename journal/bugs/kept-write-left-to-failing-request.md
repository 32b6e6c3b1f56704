# A worker's write to a kept copy was left to an unrelated request (part of an open bug)

- **Found** by a model acting as a tester of the web sessions' fixes.
- **Showed:** the write returned, and was lost when the node was killed a second later.
- **Cause:** [the barrier on writes to kept copies](late-change-to-copy-is-lost.md) left the save to whichever request had the object.
- **Fix:** none. The barrier is undone, and the loss is `late-change-to-copy-is-lost`.
- **Test:** that bug's.
