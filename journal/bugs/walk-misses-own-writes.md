# A concurrent map's walk missed its own thread's writes (fixed)

- **Found** by an independent, model-run test of the shared collections.
- **Showed:** a `forEach` that moved money to keys ahead of it kept 420 of 600, and one that removed keys ahead of it still got them.
- **Cause:** a page kept the versions that it was filled with.
- **Fix:** before it hands an entry out, the walk reads its bucket again if its own thread may have written that.
- **Again:** the test once got four entries that it had removed. The walk skipped the second read for any bucket that was not cached. A garbage cycle drops emptied buckets, which is the likely cause, and a small cache shows the same at will. Now a bucket that is known to be written is always read.
- **Left:** a bucket that the cache has dropped, if the thread made over 128 writes between two entries of one page. A `ConcurrentLinkedQueue`'s `removeIf` also walks the elements that it began with. The JDK calls both walks only weakly consistent.
- **Test:** `OwnWritesInWalksIT`.
- **Cost:** one more cached read for each entry of a walk that writes.
