# evicted-future-is-cached

- **Found by:** an independent, model-run test of web applications.
- **Showed:** a `@Cacheable(sync = true)` method returned a future. A price was changed and evicted during the load, and the old one was then cached.
- **Cause:** the load left no trace, so the eviction had nothing to remove.
- **Fix:** the load first stores a mark, and its result replaces only that. A mark is an entry that has always expired, so older nodes read it as a miss, and their evictions remove it too. The sweeper leaves it for one life.
- **Test:** `CachingIT`, with `CacheChecks.evictedFuture`.
- **Cost:** one more save for each such miss.
