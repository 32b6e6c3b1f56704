# cache-replace-passes-slow-load

- **Found by:** an independent, model-run test of the services on `Heap`.
- **Showed:** `replace` and `remove(key, value)` did nothing beside a load of 2.5 s, whose old answer then stayed for a whole life.
- **Cause:** the cache built them from a `get`, which waits a second for a writer and then goes round it.
- **Fix:** each is one conditional update of the map beneath.
- **The same mistake elsewhere:** the cache's wrappers also hid `replace`, and a `compute` or `merge` that ignores the old value, from the check on unshared locks. So those lost updates where a map refuses.
  A `remove` or `computeIfPresent` that met an expired entry counted as a write. A node that repeated its own `maxEntries` did not undo another's.
- **Test:** `LikeAMapIT`.
- **Cost:** none known.
