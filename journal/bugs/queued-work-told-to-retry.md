# A request that has queued work is told to try again (open)

- **Found** by an independent, model-run test of the clients, on real processes.
- **Showed:** a request with no session added a payment to an unshared queue, and then met a busy lock. It got a 503, and a worker charged each of its three tries. With a session it got a 500. With or without one, a 503 also followed a change to a bean's list, an unshared atomic or an unshared semaphore.
- **Cause:** an addition to a queue counts as work that is set off only under a shared lock. Other changes to the node's state do not count for a request at all.
- **Not fixed yet.**
- **Test:** the slow case of this name.
