# One slow key stopped a cache's sweep (fixed)

- **Found** by a model-run search for parts that can get stuck.
- **Showed:** the reload of one expired key blocked in `computeIfAbsent`. The cache then had 1,490 live entries, with a limit of 100. A slow `compute` on another node, or an atomic body that had written a key, did the same.
- **Cause:** the sweep chose that entry, and waited without limit for its bucket's lock. It passed over only the marks of Spring's loads.
- **Fix:** a sweep only tries each lock (`BucketTable.writeUnused`), and leaves a key that is in use for the next. It tests a mark's load in the same way, where it had waited 50 ms for each.
  If such keys alone keep the cache too large, it rests between sweeps.
- **Not chosen:** a wait with a limit, which 1,000 keys of one body would multiply.
- **Cost:** none for an idle key, whose grant is still asked for ahead. A round trip for each key that is in use on another node.
- **Test:** `SweepingIT.aSlowFunctionOnAnyNodeHoldsUpOnlyItsOwnKey`.
