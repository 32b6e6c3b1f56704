# A skip list's `compute` lost updates (fixed)

- **Found** by an independent, model-run test of the shared collections.
- **Showed:** with a value whose `equals` goes by an id, two nodes kept about 100 of 800 deposits made by `compute`, `computeIfPresent`, `merge` or `replaceAll`. One JVM keeps all.
- **Cause:** those calls used `ConcurrentMap`'s defaults, which replace any value that equals the one that the function was given.
- **Fix:** `LockingSortedMap.update` compares what the slot stores: a reference, or a value's whole content.
- **Test:** `SkipListCallsIT.aFunctionRunsAgainIfAnEqualValueHasReplacedItsOwn`.
- **Cost:** one more search for each call.
