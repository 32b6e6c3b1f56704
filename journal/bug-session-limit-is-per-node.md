# `maximumSessions` held only on one node (fixed)

**How it showed.** A second login on another node succeeded, and a logout there locked the user out of the first.

**Cause.** Spring Security's default registry is in each node's memory.

**Fix.** The starter supplies a `SpringSessionBackedSessionRegistry`, and refuses to start if a filter chain limits
sessions with a `SessionRegistryImpl`.

**Test.** `RequestsIT.aLimitOnSessionsHoldsAcrossNodes` and `anotherUnnamedApplicationIsRefused…`.

**Cost.** That registry's `getAllPrincipals` throws.
