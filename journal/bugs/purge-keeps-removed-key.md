# A purge kept a concurrent map's removed key (fixed, but for a crash)

- **Found by:** an independent, model-run test of the operator's tools.
- **Showed:** a key with a registered value was removed, `purge` succeeded, and every new snapshot had its text.
- **Cause:** the key left the map's index only at that JVM's next such write, and never after `oneheap remove`.
- **Fix:** `Tidier` drops it about 50 ms after the removal is saved, and a JVM that exits waits up to 5 s for that. The same goes for a key that a failed atomic body has added. `oneheap remove` takes the index's entry in its own batch. A node that is killed in between [still leaves the key](../decisions/purging.md#a-removed-key).
- **Cost:** a thread while such keys wait. `oneheap remove` reads the whole index for such a key.
- **Test:** `PurgedFeaturesIT`.
