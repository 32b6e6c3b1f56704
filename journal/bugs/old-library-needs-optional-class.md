# A Java 5 library failed to link without its optional classes (fixed)

- **Found** by a model acting as a tester of the web sessions' fixes.
- **Showed:** one class of 33,624 threw `NoClassDefFoundError`.
- **Cause:** by reading, [the barrier on writes to kept copies](late-change-to-copy-is-lost.md) reused variables, whose types the old verifier loads to merge them.
- **Fix:** the barrier is undone.
- **Test:** none, since the code is gone.
