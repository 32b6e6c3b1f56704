# An asynchronous request was never answered after a failed save (fixed)

Found by a model acting as a tester of the fix of [async-200-after-failed-save](async-200-after-failed-save.md), which caused it.

**How it showed.** The save at the end of the first dispatch failed. An `SseEmitter`, or servlet code that catches only `IOException`,
then left the client waiting until the request's time-out, or for ever if it had none.

**Cause.** The dispatch left the answer to the request's other thread. That thread's write threw `IllegalStateException`, so it never completed the request.

**Fix.** The dispatch completes the request itself, with a 500, unless the next dispatch is already on its way to fail.
Another thread's later output throws `IOException`, and its `complete` or `dispatch` does nothing. It sets a status under a monitor, so it cannot undo the 500.
What a task of `AsyncContext.start` throws after that is logged, and kept from the container, which may have reused the response.

**Test.** `CopiesIT.aRequestWhoseFirstDispatchWasNotSavedEndsAtOnce…`.

**Cost.** That 500 has no error page. Setting a status below 400 takes a monitor of the request's own.
