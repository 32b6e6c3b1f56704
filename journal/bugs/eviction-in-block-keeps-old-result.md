# An eviction in a block was over before the block's change was saved

- **Found by:** an independent, model-run test of the clients and connectors.
- **Showed:** a block changed a price and evicted its key, which was not cached. Another node missed before the block ended, and stored the old price. So it was on 45bfa442.
- **Cause:** a removal that finds nothing is a read, and publishes nothing.
- **Fix:** under a write lock, an eviction or a clear first saves the thread's writes.
- **Cost:** that splits the block, as an eviction that finds its key always did.
- **Test:** `CachingIT`, with `CacheChecks.absentKeyEvictedInBlock`.
