# A node's memory can pass its cache's bound (partly fixed)

- **Found** by a model-run reading of older measurements, in which the live heap grew up to 20% past the bound.
- **Shows:** a node with a cache of 16 MB read 1,000 objects, each with one of these contents. The table has the growth of its live heap against the bound, from one run each.

| Latin text | 60 objects | 60 small maps | 60 `UUID`s | Greek text | 60 `URI`s | A `byte[]` |
|---|---|---|---|---|---|---|
| 0.88 | 1.04 | 1.10 | 1.21 | 1.90 | 2.02 | 2.05 |

- **Causes:** a string was weighed at one byte for each character. And the cache weighs an object's stored form, with a fixed sum for its Java instance. An array's instance is as large as its copy, and a value's may be of any size.
- **Fix:** a string that is not Latin-1 weighs two bytes for each character. That costs a pass over each string that is weighed.
- **Arrays:** one of primitives is weighed again once it has an instance, and then counts twice. One that is only indexed has none. The instance counts only until the two fill half of the cache, or an array whose copy fits would be fetched at each use.
- **Cost:** a cache of one size holds half as many such arrays.
- **Still open** for values, copied attributes and arrays of over a quarter of the cache. The cache does not know a value's class, and a value does not know the copies that hold it. To weigh all values twice would halve the cache for enums, dates and decimals too.
- **Test:** `CacheBoundIT`. Its test of URIs is expected to fail.
