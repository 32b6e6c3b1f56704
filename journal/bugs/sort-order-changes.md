# A sorted collection missed its keys once a release sorted them otherwise

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** a `TreeSet` listed 20 keys and found none. A `PriorityQueue` gave another element than its least.
- **Cause:** searches trust the stored order, which was checked only for enum keys.
- **Fix:** `KeyOrder` compares all neighbours at a node's first search, and throws if two are out of order. For a later version it compares only the keys that the last one lacked, so it also catches what an older release adds meanwhile. It skips the parts that two versions share, or each insertion would walk the map.
  `HeapOrder` does the same for a heap, which then sorts itself anew: throwing there would stop programs that change queued elements.
- **Wrong guess:** that a sample of about 100 keys would do. It missed an order that moves one key.
- **Care:** a thread may take a key out of a concurrent set, change it and put it back while another checks. So a pair counts only if it is still in the latest version.
- **Test:** `EditedOrderIT`.
- **Cost:** a node loads every key at its first search, and again once it has dropped the collection, unless the keys are the JDK's in their natural order. A key that was changed in place can throw.
