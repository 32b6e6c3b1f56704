# A rendering's lock missed a change after a library's getter (fixed)

- **Found** by a model acting as a tester of the fixes to renderings and handovers.
- **Showed:** Jackson read a clock through a library's method, and the next lock missed a sale of 900 ms before.
- **Cause:** [the sealing of renderings](rendering-misses-saved-change.md) had guards only in the named packages.
- **Fix:** [the later seal](../decisions/rule-sealed-renderings.md) breaks at an object that has a library's code.
- **Test:** that bug's.
