# A synchronized `toString` saw its own fields change (fixed)

- **Found** by a model acting as a tester of the fixes to renderings and handovers.
- **Showed:** 192 of 296 renderings showed an old and a new field of one object.
- **Cause:** an inner lock broke [the sealing of renderings](rendering-misses-saved-change.md), and began a new moment beneath the outer one.
- **Fix:** the sealing is undone.
- **Test:** the tester's program passed again after that.
