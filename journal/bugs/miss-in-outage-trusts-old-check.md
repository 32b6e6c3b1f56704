# In an outage, a miss went by what the node had last heard of the key's class (fixed)

- **Found** by a model reading the fix of [`record-key-changes`](record-key-changes.md), and then reproduced.
- **Showed:** a newer version, whose record had another component, filled a map. A stripe then went away. An older node's `get` returned null for those keys, where it should throw.
- **Cause:** the type table tells that two versions place a class differently. It may be on the absent stripe, so in an outage a miss did not look at it.
- **Fix:** such a miss reads the mark on its key's own stripe, as an insertion already did.
- **Test:** `EditedKeysInOutageIT`.
- **Cost:** a cached read lock for each such miss in an outage. If the class is disputed, the miss waits for the outage to end.
