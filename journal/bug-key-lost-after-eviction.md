# A `HashMap` lost its keys once the cache had evicted them

- **How it showed:** A record key hashed a `Flight` with the default `hashCode`. After an eviction the map found 0 of 50 keys, and stored them twice.
- **Cause:** The flight's instance was collected, and the next had another hash.
- **Fix:** All instances give the [stored hash](bug-identity-hash-differs.md).
- **Test:** `IdentityIT`.
