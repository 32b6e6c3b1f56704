# Under a lock, a concurrent map's size lacked the last holder's entries

Found by a model acting as a tester of the core, under load on one node.

- **How it showed:** Three threads ran `orders.put(orders.size(), buyer)` under one lock, inside `heap.atomically`. Of 4,853 confirmed orders the map had 2,442.
- **Cause:** A thread takes a lock behind an unsaved batch, and reads that batch on top of its moment. But the servers count and list a map's buckets, as of the moment alone. Once an unrelated change had fixed the moment, the batch was missing from both.
- **Fix:** A scan first waits for the results of the batches that its thread depends on. `Scans` then adds those that were saved after the moment to the count and the page. If one was refused, the scan throws, as a read of its objects does.
- **Test:** `WholeMapCallsIT.aCountAndAWalkShowWhatTheLocksLastHolderAdded`.
- **Cost:** Up to one more wait for a save, for a scan behind an unsaved batch.

Starting a new moment would be simpler, but would tear what the call had already read.
