# A full store refused an atomic body that evicted

- **Found by:** an independent, model-run test of recent fixes. The fix of [cache-miss-collapses](cache-miss-collapses.md) caused it, in 2708c254.
- **Showed:** an atomic body that only removed data, and called a `@CacheEvict` method, threw `BatchRefusedException` while the store was full. A full store must accept removals.
- **Cause:** the body first saves a warning for the cache's misses, in a batch of its own. That batch only grows the store.
- **Fix:** if the warning is refused, the body takes the locks that a clear would take. Misses heed those too, so they store no stale result, and locks need no room.
- **Not chosen,** and not built: letting warnings pass the limit, which the servers would have to know of.
- **Cost:** only in a full store. Such an eviction first waits for the refusal. Its body then locks like one that clears: those of one cache take turns, and no other thread's miss in that cache is stored meanwhile.
- **Test:** `MissesIT.aBodyEvictsFromAFullStore`.
