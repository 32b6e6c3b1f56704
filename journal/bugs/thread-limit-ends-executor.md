# A short lack of threads stopped a node's tasks for good (fixed)

- **Found by:** an independent, model-run test of faults that users of other systems have reported.
- **Showed:** after 12 s at its limit of processes, a node's locks worked, but it never ran a task again.
- **Cause:** `Thread.start` threw an `Error` in the dispatcher or in a worker, and ended that thread.
- **Fix:** the executor takes a failed start as a reason to try later. So do the JVM's collection, and the keeper of the clock.
- **Cost:** none.
- **Test:** the case of this name.
