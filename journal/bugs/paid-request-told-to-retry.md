# An asynchronous purchase was saved, and answered with "try again"

**Found by** an independent, model-run test of the connectors.

**How it showed.** A `Callable` bought a seat while another request of that visitor kept the session for over `lock-timeout`. The answer was a 503, and the repeat bought a second seat.

**The cause.** The filter said "try again" for every session that it could not get, whatever the request had done. It did the same for a change of id and for a lost snapshot.

**The fix.** All of those go by [one rule](../decisions/when-to-say-try-again.md). A request that fails it gets a 500 with no `Retry-After`, and waits for the whole `lock-timeout` even behind 32 others.

**The cost.** An asynchronous poll that asks for a session after a login has changed the id gets a 500 in place of a 503. So does a login on a stopping node, if its code has called a library.

**The test.** `BusyLocksIT.noRepeatIsAskedAfterAnUnwatchedInterceptor_orASavedTask`. `RequestsIT.aPollThatBeganBeforeALoginSetsNoCookie` now expects the 500.
