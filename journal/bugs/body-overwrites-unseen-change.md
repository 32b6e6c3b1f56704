# An atomic body overwrites a change after a walk, or in a cache (partly fixed)

- **Found** by an independent, model-run test of the clients, on real processes.
- **Showed:** a body copied a concurrent map's keys and found a seat free. Another thread sold it, and the body's `put` was saved over that. In a `heap.cache`, so was a `replace` over a newer value, and a `put` over a removal. So was a `LongAdder`'s `reset` after its `sum`.
- **Cause:** a walk notes only the buckets whose values it gives. A cache's `replace` is not checked as a plain write, and `excuseSweep` takes every removal for a sweep.
- **Fix:** a walk notes which keys it met in the buckets that it passed. A cache's entry may be absent only once the one that the body got has expired. The fix of [put-after-remove-loses-update](put-after-remove-loses-update.md) had already covered `replace`.
- **Cost:** 16 bytes for each entry that a body's first or latest walk meets. An eviction cannot be told from a removal, so it refuses the body too.
- **Left:** a `LongAdder`'s `reset` is not checked. Nor is the removal of a cache's entry that the body has only met in a walk, since that notes no expiry.
- **Test:** `BodyOverwritesIT.aCachesReplaceIsRefusedAndSoIsAPutOverARemoval`, and its kinds `NEW_KEY_AFTER_A_WALK_OF_KEYS` and `NEW_KEY_AFTER_A_COPY`. The slow case of this name shows what is left.
