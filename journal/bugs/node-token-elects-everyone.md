# A constant that served as a node's token is now the same on every node (open)

- **Found** by a model acting as a tester of the clients.
- **Showed:** with `static final Object ME = new Object()`, every node found `leader.get() == ME`.
- **Cause:** such a constant travels by its field's name, which is the fix of `static-constant-loses-identity`. A token cannot be told from a sentinel, and one JVM has only one.
- **Fix:** none. The changelog says to drop `final`, or to use a `UUID`.
- **Tried** in `5a81c723`: a store of the program's bare `new Object()` threw until its field was listed. That stopped the election, and three right programs in `StaticConstantsIT` too, which store a marker such as `UNSET`.
  Nothing narrower tells them apart: `compareAndSet(null, DONE)` and then `get() == DONE` is the same code as the election. It was removed.
- **Test:** `StaticConstantsIT.aTokenThatOneNodeHasStoredElectsNoOther`, which is expected to fail.
