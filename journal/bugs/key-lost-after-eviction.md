# A `HashMap` lost its keys once the cache had evicted them

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** A record key hashed a `Flight` with the default `hashCode`. After an eviction the map found 0 of 50 keys, and stored them twice.
- **Cause:** The flight's instance was collected, and the next had another hash.
- **Fix:** All instances have the [same hash](identity-hash-differs.md), those of arrays, atomics and plain objects too. A queue or a lock whose first instance has a hash of its own is [kept](eviction-forgets-local-state.md).
- **Test:** `IdentityIT`.

The first fix had a key keep the arrays that it hashed. That missed a key that was hashed before it was shared, and a field that is not final, and is gone.
