# expired-entries-evict-live-ones

- **Found by:** an independent, model-run test of the services on `Heap`.
- **Showed:** a cache for 1,000 entries had 100 expired ones. Of 980 new ones, 80 were gone a second later.
- **Cause:** the sweeper compared the limit with the size of the map beneath, which counts expired entries.
- **Fix:** when that size is over the limit, the sweeper counts the live entries, and evicts only if those are over it too. Otherwise it removes just the expired ones.
  The count is a walk and not one moment, so it can be a little high while keys come and go.
- **Test:** `CacheIT.expiredEntriesDoNotCountTowardsTheLimit`.
- **Cost:** one more walk before each eviction, and more frequent sweeps of a cache that stays just under its limit. Neither was timed.
