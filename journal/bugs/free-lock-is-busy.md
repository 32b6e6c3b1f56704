# A try failed behind another try

- **Found by:** an independent, model-run check of clients' records.
- **Showed:** two threads of a node tried a free lock that another node had last. Over a fifth of the tries failed beside no call that got the lock.
- **Cause:** a try failed behind any queued thread, even one that then gave up.
- **Fix:** only a thread that is inside fails a try (`LockTries`). The try otherwise queues, and is told as soon as one enters. `isLocked` had the same fault, since it entered as a reader: it now leaves in the step in which it enters, and counts for no turn.
- **Cost:** a try behind a queued thread waits for a probe's answer, as a lone try does. `isLocked` always takes the node's mutex.
- **Test:** `TryScenariosTest.aTryWaitsBehindAnotherThatHasYetToGetTheLock`.
