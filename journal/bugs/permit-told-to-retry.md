# A request that had taken a permit was told to try again

- **Found** by an independent, model-run test of the clients, on real processes.
- **Showed:** a request took a permit of `heap.permits`, and then met a busy lock. It got a 503, and three tries took three permits. A `release` was repeated likewise. With a shared `Semaphore` it got a 500.
- **Cause:** the ledger saves on strands of its own, and `Admission.hasHadEffect` counts only the request's.
- **Fix:** taking or freeing a permit marks the thread's request as one that cannot be repeated.
- **Cost:** that also goes for a request that has given its permit back, as with a shared `Semaphore`.
- **Test:** `BusyLocksIT.aRequestThatHasTakenOrFreedAPermitIsNotToldToAskAgain`. The case passed, and was deleted.
