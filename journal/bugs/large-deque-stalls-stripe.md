# Small changes to a large deque stalled its stripe

**Found** by an independent, model-run test under load.

**Showed.** 400 threads each added a sale to a deque of 20 MB, and dropped its oldest. A node that used only its own counter waited for up to 9 s, and the active was deposed.

**Cause.** Each change copied the body out and back, and then read every slot again to find the end. That took 33 ms. Only bytes of log bounded how many were logged, and every other record is applied behind them.

**Fix.** The body moves in place, and the remembered offsets follow their slots. Changes to large objects take turns before they are logged, by what they are expected to move. See [counting real work](../decisions/real-work.md).

**Cost.** A change still moves all that follows it. At most about 100 cheap changes to an object of 20 MB are saved at a time. A node's other batches wait behind its own costly ones, as they did.

**Test.** `LargeObjectsTest`, and `ObjectStoreTest.aLongDequeThatRotatesIsMovedOnceEachTimeAndNotSearched`.
