# After a failover, a new object's lock could have two holders (fixed)

**Found** by reading the [list of holders](../decisions/held-records.md), and then shown in the simulator. No release had it.

- **Showed:** a node's release threw `BatchRefusedException`, since another node had changed the object under the same lock.
- **Cause:** a node grants a new object's lock to itself, and its entry in the list is logged just ahead of the creation. A stripe with too many grants could recall that lock before either was saved, and the return rode behind the node's batches.
  A failover then lost the entry, and the check-in had no claim. So the lock was free as soon as the resent creation was saved, while a later batch under it was still on its way.
- **Fix:** such a lock stays on its node until its batches are settled.
- **Test:** `KnownGrantScenariosTest.aCreatorKeepsItsLockUntilTheObjectIsSaved`.
