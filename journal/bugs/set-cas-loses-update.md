# A `compareAndSet` on a `Set.of` lost updates (fixed)

- **Found** by an independent, model-run test of the shared collections.
- **Showed:** two threads replaced an immutable set of accounts that are equal by their ids. 84 of 200 deposits were kept.
- **Cause:** any equal set matched, and so did a map's equal keys.
- **Fix:** each element must be the same as its equal in the other set, as a list's must.
- **Test:** `EqualElementsIT`.
- **Cost:** a comparison of two instances builds a map.
