# A `HashMap` lost its keys once the cache had evicted them

- **How it showed:** A record key hashed a `Flight` with the default `hashCode`. After an eviction the map found 0 of 50 keys, and stored them twice.
- **Cause:** The flight's instance was collected, and the next had another hash.
- **Fix:** All instances give the [stored hash](bug-identity-hash-differs.md). An array, an atomic or a plain object cannot, so a shared object that has hashed one from a final field keeps that instance for as long as its own lasts. Keeping it from the first read was tried, and kept every record's array past its eviction.
- **Test:** `IdentityIT`.
