# A timed body waits for a stored service with no limit

- **Found** by an independent, model-run test of the clients, on real processes.
- **Showed:** `heap.atomically` listed a busy stored service with a limit of 300 ms, and still waited after 15 s. For an object with no name, and in 0.3.0, it threw `LockBusyException`.
- **Cause:** since [body-deadlocks-stored-service](body-deadlocks-stored-service.md), the call takes the locks of the service's names first. The limit covers only the listed objects' own.
- **Fix:** the limit covers the names' locks too (`TimedBodies`).
- **Cost:** none.
- **Test:** `MonitorNamesIT.aTimedBodyThatListsItGivesUp`.
