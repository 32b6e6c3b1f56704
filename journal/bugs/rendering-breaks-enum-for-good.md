# A `toString` that first used an enum broke that class (fixed)

- **Found** by a model acting as a tester of the fixes to renderings and handovers.
- **Showed:** on three fresh nodes of three, every later use of the enum threw `NoClassDefFoundError`.
- **Cause:** a guard of [the sealing of renderings](rendering-misses-saved-change.md) threw inside the enum's static initializer.
- **Fix:** the sealing is undone.
- **Test:** the tester's program passed again after that.
