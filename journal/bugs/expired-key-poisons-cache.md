# expired-key-poisons-cache

- **Found by:** an independent, model-run test of web applications.
- **Showed:** a release added a component to a key's record, or a user changed a form that had been an argument. Every miss then threw on every node, long after that entry's life.
- **Cause:** a map refuses to miss while it has a key that it would not find. The sweeper removed entries by looking their keys up, so it could never remove that one.
- **Fix:** the sweeper goes by bucket and value. An expired key fails no check, and a key whose class is gone matches nothing.
  A live one still throws in `heap.cache`, which may hold counts. In Spring's caches it is a miss, and so is a result that cannot be read. An eviction there first removes what another version has placed elsewhere, so that version reads nothing stale.
- **Test:** `EditedCacheKeysIT`; `CachingIT`, with `CacheChecks.changedKey`.
- **Cost:** while two versions of a key's class both fill a cache, evictions with that class walk it.
