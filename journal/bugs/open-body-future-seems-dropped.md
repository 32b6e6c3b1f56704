# open-body-future-seems-dropped

- **Found by:** an independent, model-run test of the services on `Heap`, as a lead.
- **Showed:** an atomic body put a new future in an unshared synchronized map, and ran on for 4 s. Another thread's `get` said that the batch had been dropped, and the task then ran.
- **Cause:** a job that is not filed counts as cancelled. The reader took that state for final, though it had not got the job's lock. For a later task, the body did not even hold that lock.
- **Fix:** a body holds the lock of each job that it files. A reader that cannot get it takes the job for waiting.
- **Test:** `ExecutorFaultsIT.aFutureIsNotTakenForDroppedWhileItsBodyIsOpen`.
- **Cost:** a body takes one more lock for a task that is due in over 3 s.
