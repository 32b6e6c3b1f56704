# A sorted collection missed its keys once a release sorted them otherwise

- **Showed:** a `TreeSet` listed 20 keys and found none. A `PriorityQueue` gave another element than its least.
- **Cause:** searches trust the stored order, which was checked only for enum keys.
- **Fix:** a node compares about 100 keys, in spread runs of three, at its first search, and as the size doubles, and throws if they are out of order. A heap compares its two ends, and sorts itself anew: throwing there would stop programs that change queued elements, and delays that tie.
- **Wrong guess:** single spread keys, which missed an order that only swaps neighbours.
- **Left:** in a larger collection, a change that moves only keys outside the sample; and keys that an older release adds after the check.
- **Test:** `EditedOrderIT`. **Cost:** about 100 keys are loaded at a node's first use. A key that was changed in place can now throw.
