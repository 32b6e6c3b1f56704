# cache-filter-removes-newer-write

- **Found by:** an independent, model-run test of the services on `Heap`.
- **Showed:** one node removed a cache's outdated values with `values().removeIf`, while another put current ones. Nearly 200 of 1,000 current values were lost.
- **Cause:** the views inherited `Collection.removeIf`. That calls the iterator's `remove`, which removes the key whatever it holds by then.
- **Fix:** the values and the entries pass the filter to the map beneath, which removes only the write that was tested. The iterator's `remove` stays unconditional, as in the JDK.
- **Test:** `CacheIT.aFilterLeavesAWriteThatItHasNotSeen`.
- **Cost:** none known.
