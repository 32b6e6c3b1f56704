# A new field of a copied session attribute read zero (fixed)

- **Found** by a model-run reading of the manual's limits. After a release added `int percent = 100`, an older copy had 0.
- **Cause:** copies were unpacked with no thought for the fields that they lack.
- **Fix:** they get what a shared object would. A copy is an ordinary object, so an unknown value throws as the attribute is read. It does not for a library's class, which is made for serialization: an upgrade of Spring Security would otherwise end every login.
- **Left as it is:** a field that an earlier release of the program has had as null or zero keeps that. One JVM that had run both releases would have the same objects.
- **Cost:** one comparison of names for each unpacked object. A release that adds `long made = System.nanoTime()` to a copied class must list that field.
- **Test:** `DeployIT.aNewFieldOfACopyHasItsInitializersValue_orIsRefused`.
