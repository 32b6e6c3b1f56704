# A read-only `toString` threw with no fault (fixed)

- **Found** by a model acting as a tester of the fixes to renderings and handovers.
- **Showed:** it threw once for each class on each node, and a block that logged it lost its write.
- **Cause:** [the sealing of renderings](rendering-misses-saved-change.md) learnt only by failing that a class leaves the heap.
- **Fix:** the sealing is undone.
- **Test:** the tester's program passed again after that.
