# A constant that served as a node's token is now the same on every node (an upgrade step)

- **Found** by a model acting as a tester of the clients.
- **Showed:** with `static final Object ME = new Object()`, every node found `leader.get() == ME`.
- **Cause:** such a constant travels by its field's name, which is the fix of `static-constant-loses-identity`. A token cannot be told from a sentinel, and one JVM has only one.
- **Fix:** none. The changelog says to drop `final`, or to use a `UUID`.
- **Test:** `StaticConstantsIT` shows the rule.
