# A server-sent event deadlocked with the session's lock (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** A heartbeat and a request waited for each other for 30 s.

**Cause.** Both had the node's one object of a copy, so the heartbeat's flush tried to save the request's change.

**Fix.** No two requests under way have the same object. See [session-copies.md](../decisions/session-copies.md).

**Test.** `CopiesIT.aStreamDoesNotWaitForAnotherRequestsChange`.
