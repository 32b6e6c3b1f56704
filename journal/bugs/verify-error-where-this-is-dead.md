# A shrunk library failed verification once it was woven (fixed)

- **Found** by a model acting as a tester of other fixes.
- **Showed:** with the Kotlin compiler's jar among the packages, 7 of 16,245 classes threw `VerifyError`.
- **Cause:** the hook before a `hashCode` call loads `this`, and a shrinker's frames forget that after its last use.
- **Fix:** such a method keeps `this` in a variable of its own.
- **Test:** `LibraryWeavingTest.soDoesOneWhoseFramesForgetThisAfterItsLastUse`. **Cost:** none.
