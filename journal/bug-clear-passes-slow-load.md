# A map's `clear` passes a `computeIfAbsent` that is running (open; no fix has been built)

- **Found** by a model that was trying to break the fix of `remove-passes-slow-compute`.
- **Shows:** a cache loads an old value for 100 ms. The program changes the database and calls `clear`, and the old value is saved afterwards. The JDK's `clear` waits at the reserved bin, though its documentation does not promise that.
- **Cause:** `clear` finds its entries by a scan of what is saved. A key that is only locked is in no scan, and a bucket's lock does not name its map.
- **Left to try:** a read lock on the map for each function on an absent key, which `clear` would take for writing.
- **Test:** `ReadsBesideWritersIT.soDoesClear` is expected to fail.
