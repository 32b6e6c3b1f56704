# A released node's eviction missed a new node's load

- **Found by:** an independent, model-run test of the clients and connectors. The fix of [late-eviction-deadlocks-load](late-eviction-deadlocks-load.md) caused it.
- **Showed:** in a deploy from 45bfa442, an old node evicted a key during a new node's `sync` load. If the key had an ordinary object or a `Date` in it, the outdated result was stored.
- **Cause:** such a load was marked under a stand-in made of the key's hash, which 45bfa442 does not know. Its eviction of an absent key writes nothing.
- **Options:** marking the key itself shares it, so a method that writes to its argument would throw. Holding the key's lock to read lets the eviction in as the load changes to writing.
- **Fix:** the load is marked under an equal copy of the key (`DeepCopy`), which any release's eviction finds. The hash stands in only if no copy is equal, as when the key rests on an unshared object's identity. No other node can name such a key.
- **Cost:** a copy of the key for each such miss, which takes two saves fewer. The copy stays as the stored key.
- **Test:** `CachingIT`, with `CacheChecks.evictionByEarlierRelease`.
