# A task's exception said that nothing was saved, as it left a block that had saved (fixed)

- **Found** by a model acting as a tester, with a record of clients' requests.
- **Showed:** a block debited an account and then ran a parallel stream, while a stripe was frozen. The stream rethrew a fork's plain `HeapUnavailableException`, so the program repeated the block, and 5 of 32 orders were paid twice.
- **Cause:** the class was chosen where the exception was made, by that thread's section alone. A snapshot that gave up did not ask at all. A task's save was not counted for a parent that was in `wait`.
- **Fix:** as one of OneHeap's exceptions unwinds a block's last lock, it is replaced by the class that tells of the saved part. The snapshot asks. A block that waits after it has started a task counts as partly saved, since the wait ends their link; counting the task's saves through that link was tried, and missed them.
- **Test:** `RethrownRefusalsIT`.
- **Cost:** such a block throws `PartlySavedException` or `LaterBatchRefusedException` also in place of an `ExecutionException` around the plain one, as it already did when it had unsaved writes.
