# late-eviction-deadlocks-load

- **Found by:** an independent, model-run test of the fixes to web applications and caches.
- **Showed:** an atomic body evicted a key and locked a train, while a `sync` load of that key waited for the train. Both hung.
- **Cause:** the load held the key's lock while its method ran, and the body needs that lock as it ends.
- **Fix:** loads take turns by a lock of their own, which no write needs. A load saves a [mark](evicted-future-is-cached.md) and replaces only that, so it stores nothing past an eviction. Sweeps spare the mark while that lock is held.
- **Test:** `CachingIT`, with `CacheChecks.evictionPassesLoad`. `loadOutlastsLife` guards the mark against sweeps.
- **Cost:** one more lock and one more save for each `sync` miss. During a deploy from 45bfa442, an old node and a new one may each load a key.
