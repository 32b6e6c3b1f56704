# A node's memory can pass its cache's bound (partly fixed)

- **Found** by a model-run reading of older measurements, in which the live heap grew up to 20% past the bound.
- **Shows:** a node with a cache of 16 MB read 1,000 objects, each with one of these contents. The table has the growth of its live heap against the bound, from one run each.

| Latin text | 60 objects | 60 small maps | 60 `UUID`s | Greek text | 60 `URI`s | A `byte[]` |
|---|---|---|---|---|---|---|
| 0.88 | 1.04 | 1.10 | 1.21 | 1.90 | 2.02 | 2.05 |

- **Causes:** a string was weighed at one byte for each character. And the cache weighs an object's stored form, with a fixed sum for its Java instance. An array's instance is as large as its copy, and a value's may be of any size.
- **Fix:** a string that is not Latin-1 weighs two bytes for each character. That costs a pass over each string that is weighed.
- **Still open** for arrays, values and copied attributes.
- **Left to try:** have the runtime add an instance's size to its handle as it makes one. To weigh every array twice would overrate those that are only indexed, which have no instance, and one of half the cache would be fetched at each use.
- **Test:** `CacheBoundIT`. Its test of arrays is expected to fail.
