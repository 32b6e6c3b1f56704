# A concurrent map's walk missed its own thread's writes (fixed)

- **Found** by an independent, model-run test of the shared collections.
- **Showed:** a `forEach` that moved money to keys ahead of it kept 420 of 600, and one that removed keys ahead of it still got them.
- **Cause:** a page kept the versions that it was filled with.
- **Fix:** before it hands an entry out, the walk reads its bucket again if its own thread may have written that.
- **Left:** a bucket that the thread has written and the cache has dropped since, within one page. A `ConcurrentLinkedQueue`'s `removeIf` also walks the elements that it began with. The JDK calls both walks only weakly consistent.
- **Test:** `OwnWritesInWalksIT`.
- **Cost:** one more cached read for each entry of a walk that writes.
