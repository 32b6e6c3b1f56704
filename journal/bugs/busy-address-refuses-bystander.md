# A busy train closes its address to other trains

**Found by** an independent, model-run test of the changes to the starter's refusals and caches.

**How it showed.** Requests that had paid waited for one train, which their address did not name. A booking of a quiet train at that address got a 503, though threads were free.

**The cause.** [`WaitingRoom`](../decisions/when-to-say-try-again.md) keeps out arrivals by their address, since their lock is not yet known.

**Not fixed.** Without that guess such requests take every thread, which stops all pages.

**The test.** `BusyLocksIT.aRequestForAnotherTrainIsServedAtTheSameAddress` is expected to fail.
