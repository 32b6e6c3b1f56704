# An atomic body deadlocked with a `put` over the turn to add a key's text (fixed)

- **Found** by a model acting as a tester of other fixes. The fix for [`equal-keys-in-different-buckets`](equal-keys-in-different-buckets.md) had caused it.
- **Showed:** `atomically { put(x); put(y); }` beside a plain `put(y)` hung, also on a map of 500 entries that 61f5d626 had filled. That release runs this program. A miss on such a map also took about 20 ms, against 0.2 ms.
- **Cause:** the turn is taken inside a key's lock, and an atomic body kept it to its end.
- **Found while fixing it:** the same hang over the lock of the list of keys, if `x` and `y` have one `hashCode`. And a body hung if it waited for a task that added a key.
- **Fix:**
  - An atomic body walks the map with no turn. Its task does not walk over the body's unsaved keys.
  - A write that has waited 3 s for the list's lock gives the list up, and goes on.
  - Each node walks an older map once, and notes its keys' hashes. After that the map needs no walk and no turn.
- **Test:** `KeyTextsIT.anAtomicBodyKeepsNobodyFromAddingAValueWhoseHashCodeDiffers` and the two after it. `StoredRailwayIT.aKeyThatIsEqualToAnOldOneWithAnotherTextIsRefusedAsTheMapGrows` has a map that the release made.
- **Cost:** a map that has given up its list is walked at each miss, while it is small. There an atomic body and another thread can add two equal keys at once, if those have different texts, which `registerValue` forbids.
- **Since then** the turn and the walks have gone, and that cost with them: see [the later fix](equal-keys-in-different-buckets.md).
