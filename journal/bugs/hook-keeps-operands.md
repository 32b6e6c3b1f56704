# A key of a `WeakHashMap` stayed alive until its method returned

Found by `EvictedStateIT`, after the hooks for writes to a session's kept copies were added.

- **How it showed:** An entry that a method had put into a `WeakHashMap` stayed, though nothing referred to its key.
- **Cause:** A hook around a call moves the operands into new local variables. The interpreter keeps those alive until the method returns.
- **Fix:** Each such variable is cleared as it is loaded.
- **Test:** `EvictedStateIT.weakReferencesAndCleanersWaitUntilNoRootReachesTheObject`.
- **Cost:** Two or three bytes of code for each operand.
