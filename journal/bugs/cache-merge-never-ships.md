# cache-merge-never-ships

- **Found by:** the model that listed the known bugs, from a test that was expected to fail.
- **Showed:** `merge` and `compute` on a cache's hot key moved its lock between nodes, where a concurrent map ships the call.
- **Cause:** the cache wrapped the program's function in one of its own, which cannot travel.
- **Fix:** the cache offers the program's own call, with an `OpenCache` in place of the map. The holder wraps the function, and reads the clock under the key's lock. An older holder lacks that class, and sends the call back.
- **Test:** `CacheIT.soIsOneOnAHotKeyOfACache`.
- **Cost:** none known. Such a call reads a clock, so it never speculates.
