# A `compute` ran twice if it wrote through a task (fixed)

- **Found** by an independent, model-run test of the core, in the fix of [compute-runs-twice-after-clear](compute-runs-twice-after-clear.md). Two sales returned, and had taken three.
- **Cause:** that fix asked only whether the calling thread had written. It missed tasks, permits and effects outside the heap.
- **Fix:** the function of a map's or a cache's `compute` never runs again. The call throws, which is what is left of that bug.
- **Test:** `UndoneClearIT`, whose function now writes through a task. The cache's `compute` has no test of this.
- **Cost:** a function with no effects now throws there too.
