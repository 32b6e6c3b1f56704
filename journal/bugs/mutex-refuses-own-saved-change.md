# A thread was refused over its own change to a copy (fixed)

**Found** by a model acting as a tester of the web sessions' fixes.

A model acting as a tester found it with [the barrier](late-change-to-copy-is-lost.md#a-barrier-was-built-and-undone), where it always happened. Writing the test showed that it was a race without that too.

**How it showed.** After its request, a thread got a copy under the session's mutex, changed it and set it. `setAttribute` blamed another request, though the change was saved. A retry then made it twice.

**Cause.** The node had looked at the object in between, and saved it. The check under a monitor took that version for another request's.

**Fix.** The check also passes if the thread sets the object that it read, that is still up to date, and it has had only early saves since.

**Test.** `CopiesIT.aWorkerMayChange…`, with `/addUnderMutex`.

**Cost.** None.
