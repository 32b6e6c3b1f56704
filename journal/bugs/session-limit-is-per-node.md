# `maximumSessions` held only on one node (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** A second login on another node succeeded, and a logout there locked the user out of the first.

**Cause.** Spring Security's default registry is in each node's memory.

**Fix.** The starter supplies a `SpringSessionBackedSessionRegistry`, and refuses to start if a filter chain limits
sessions with a `SessionRegistryImpl`.

**Test.** `RequestsIT.aLimitOnSessionsHoldsAcrossNodes` and `anotherUnnamedApplicationIsRefused…`.

**Cost.** That registry's `getAllPrincipals` throws.

**Logins at the same time.** Eight at once, on two nodes, all passed a limit of one, since each counted before any was saved. The repository now holds
a lock of the user's name from the count to the end of the request. Test: `RequestsIT.thatLimitHoldsForLoginsAtTheSameTime`.
