# A cached method with a future threw if it wrote to its argument

- **Found by:** an independent, model-run test of the fixes to the Spring starter. The fix of [old-node-eviction-misses-load](old-node-eviction-misses-load.md) caused it.
- **Showed:** a `sync` method with a future wrote to a `BitSet` in its argument, or to an object in a synchronized list there. Each call threw `UnlockedWriteException`.
- **Cause:** the load was marked under a copy of the key. A part that `DeepCopy` cannot copy was common to both, so the mark shared it. A load with no future holds a lock, and may write.
- **Fix:** a future's load takes the copy only if no unshared part is common. Otherwise the key's hash stands in.
- **Cost:** two more saves for such a miss. An eviction by a node of 45bfa442 does not stop that load, as it stops none of that release's own loads with a future.
- **Test:** `CachingIT`, with `CacheChecks.futureWritesUncopiedPart`.
