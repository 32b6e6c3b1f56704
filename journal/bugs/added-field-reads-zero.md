# A new field of a copied session attribute read zero (partly fixed)

- **Found** by a model-run reading of the manual's limits. After a release added `int percent = 100`, an older copy had 0.
- **Cause:** copies were unpacked with no thought for the fields that they lack.
- **Fix:** they get what a shared object would. A copy is an ordinary object, so an unknown value throws as the attribute is read. It does not for a library's class, which is made for serialization: an upgrade of Spring Security would otherwise end every login.
- **A reference that gets its initializer in a later version** read null too, since only a field that had one stored its nulls as markers. Now each field that is added to a stored class does.
- **Still open:** a field that an earlier OneHeap added with no such marker, or that the class had when the heap first met it. An empty slot then means both a stored null and no field, so stored data cannot be mended.
- **Why no fix is possible for stored data:** take an object from before the field, and one whose field was set to null, and write a later field of each. Their stored slots are then the same. One JVM gives one the initializer's value and the other null, and to throw would refuse every stored null.
- **An attempt** (f8276efe) put a marker in every null field of the classes that a heap meets from then on. The test that is expected to fail then passed, as did the rest of `AddedFieldsIT` and `ArraysIT`. It mends no stored data, and each null would weigh about 190 bytes in a node's cache. It was removed before its cost was timed or the other tests were run, so it is left to try.
- **Cost:** one comparison of names for each unpacked object, and a marker for each null in an added field. A release that adds `long made = System.nanoTime()` to a copied class must list that field.
- **Tests:** `DeployIT.aNewFieldOfACopyHasItsInitializersValue_orIsRefused`, `AddedFieldsIT.aReferenceMayGetItsInitializerInALaterVersion`, and the one after it, which is expected to fail.
