# A purge missed an object that a node held (fixed)

- **Found by:** an independent, model-run test of the operator's tools.
- **Showed:** a node still worked on a removed customer. `purge` succeeded, and every new snapshot had the customer.
- **Cause:** a new object has the mark of the rooted ones, so whatever it dropped counted as rooted. So did the entries of a new concurrent map.
- **Fix:** until an exact marking has done the roots, it takes no new object for rooted. Whatever the roots reached at its start, they reached through older objects, so nothing is missed.
- **Cost:** while a purge waits, the active keeps the ids that are made during the marking of the roots.
- **Test:** `StoreGarbageTest.norBecauseANewObjectOrMapHasDroppedIt`.
