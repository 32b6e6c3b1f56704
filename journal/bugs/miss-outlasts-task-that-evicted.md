# A miss that outlasted an evicting task stored its old result

- **Found by:** an independent, model-run test of the clients and connectors.
- **Showed:** a task changed a price and evicted. A call with no `sync` then missed, read the old price, and returned after the task's save. Its result was stored, also on 45bfa442.
- **Cause:** such a miss saves no mark, and asked about unsaved clears only as it stored. It never asked about one key's eviction.
- **Fix:** a body that evicts or puts a key keeps a read lock that is named after it. A miss tries that lock and the clear's, and stores nothing if either is held.
- **Not chosen:** a mark for each such miss. The put cannot be told from a `@CachePut` on a thread that missed long before, so a swept mark would have lost that put.
- **Cost:** two more locks for each miss with no `sync`, and one for each eviction or put in an atomic body. Each may take a round trip.
- **Test:** `CachingIT`, with `CacheChecks.missOutlastsBodyThatEvicted`.
