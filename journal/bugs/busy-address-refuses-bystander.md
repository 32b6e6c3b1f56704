# A busy train closes its address to other trains

**Found by** an independent, model-run test of the changes to the starter's refusals and caches.

**How it showed.** Requests that had paid waited for one train, which their address did not name. A booking of a quiet train at that address got a 503, though threads were free.

**The cause.** [`WaitingRoom`](../decisions/when-to-say-try-again.md) keeps out arrivals by their address, since their lock is not yet known.

**The fix, for most of it.** A request that waits beyond the bound no longer costs the site a thread: the container's pool [grows by one](../decisions/when-to-say-try-again.md#spare-threads) until that request ends. That also mends such requests with paths that all differ.

**What is left.** The pool grows by eight times the bound at most, which is 800 threads by default. Beyond that the address decides as before, and requests whose paths all differ take every thread. So it is in a container other than Tomcat or Jetty.

**The cost.** Up to that many threads. Those requests wait their turn, where they got a 503 as they arrived.

**The tests.** `BusyLocksIT.aRequestForAnotherTrainIsServedAtTheSameAddress` and `requestsThatHavePaidAtDifferentPathsLeaveThreadsForOthers`. `soItIsOnceTheSpareThreadsAreUsedUp` is expected to fail.
