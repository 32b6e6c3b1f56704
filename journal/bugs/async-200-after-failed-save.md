# An asynchronous request answered 200 after its save had failed (fixed)

Found by a model acting as a tester, which recorded clients' requests while the store was full.

**How it showed.** A thread of `AsyncContext.start` added a seat to a copy, and answered "added". The seat was never stored: 25 of 3,700 such requests.
With a `Callable`, a failed save was often answered with an empty 404.

**Cause.** The first dispatch's save failed and threw, so the container began its error page while the other thread still had the response.
The error page made the request forget its failure, for all its threads. The other one then found nothing to save, and set its status over the 500.

**Fix.** A dispatch that has gone asynchronous no longer throws while the response is open. The failure stays with the request, and its next
output, dispatch or `complete` ends it with a 500. Where an error page does run, only its own thread forgets the failure. Any other can neither write nor set a status below 400.

**Test.** `CopiesIT.noThreadMakesASuccess…`.

**Cost.** A long poll whose first dispatch could not be saved hears of that when it ends, and not at once. That proved to be a bug: see [its entry](failed-async-request-hangs.md).
