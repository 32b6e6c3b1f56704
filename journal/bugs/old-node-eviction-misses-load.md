# A released node's eviction misses a new node's load (open)

- **Found by:** an independent, model-run test of the clients and connectors. The fix of [late-eviction-deadlocks-load](late-eviction-deadlocks-load.md) caused it.
- **Shows:** in a deploy from 45bfa442, an old node evicts a key during a new node's `sync` load. If the key has an ordinary object or a `Date` in it, the outdated result is stored.
- **Cause:** such a load is marked under a stand-in, which 45bfa442 does not know. Its eviction of an absent key writes nothing.
- **Why the fix stays:** the deadlock was for good, and needed no deploy.
- **Left to try:** mark the key itself if its parts are shared already or cannot change. For the rest, store nothing if the node lost its grant of the key's lock during the load.
  Holding that lock to read does not work, since the eviction gets in as the load changes to writing.
- **Test:** none yet. It needs the released starter.
