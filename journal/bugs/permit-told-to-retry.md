# A request that has taken a permit is told to try again (open)

- **Found** by an independent, model-run test of the clients, on real processes.
- **Showed:** a request took a permit of `heap.permits`, and then met a busy lock. It got a 503, and three tries took three permits. A `release` is repeated likewise. With a shared `Semaphore` it got a 500.
- **Cause:** the ledger saves on strands of its own, and `Admission.hasHadEffect` counts only the request's.
- **Not fixed yet.**
- **Test:** the slow case of this name.
