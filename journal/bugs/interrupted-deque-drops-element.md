# A deque's `putFirst` threw on an interrupted thread that need not wait (fixed)

- **Found** by an independent, model-run test of the shared collections.
- **Showed:** a stopped worker could not put its job back. The JDK's deque notices an interrupt only while it waits.
- **Cause:** the waiting line looks at the interrupt first.
- **Fix:** an interrupted thread's put or take on a deque first tries without waiting.
- **Test:** `BulkQueueCases.soDoesADequesPutOrTakeThatNeedNotWait`.
- **Cost:** none.
