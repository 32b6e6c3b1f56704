# An asynchronous servlet answered 200 for an unsaved change (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** A worker flushed while the request's own thread still had drafts. Or it changed a copy and called
`complete`, and the conflict was only logged.

**Cause.** Only a thread can save its own drafts, and `onComplete` comes after the response.

**Fix.** `ResponseGate` puts off another thread's output while the dispatcher has unsaved writes, and the dispatcher
sends it after its next save. `complete` saves first. If that fails the response is a 500, or is broken off through a
dispatch that throws.

**Test.** `RequestsIT.anotherThreadCommitsNothing…` and `anotherThreadStreamsAtOnce…`;
`CopiesIT.aChangeToAnOutdatedObject…` and `aCommittedResponseBreaksOff…`.

**Cost.** Up to 16 MiB is held for a request. Past that the writer waits, and throws at the lock's time limit.

**Also.** Having the worker wait was not built: it deadlocks a dispatcher that joins its worker. Saving in
`AsyncContext.start` misses the program's own executors.
