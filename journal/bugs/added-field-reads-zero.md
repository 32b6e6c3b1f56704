# A new field of a copied session attribute read zero (partly fixed)

- **Found** by a model-run reading of the manual's limits. After a release added `int percent = 100`, an older copy had 0.
- **Cause:** copies were unpacked with no thought for the fields that they lack.
- **Fix:** they get what a shared object would. A copy is an ordinary object, so an unknown value throws as the attribute is read. It does not for a library's class, which is made for serialization: an upgrade of Spring Security would otherwise end every login.
- **A reference that gets its initializer in a later version** read null too, since only a field that had one stored its nulls as markers. Now each field that is added to a stored class does.
- **So did one that the class had when the heap first met it,** in an object that an older version made afterwards. Now every field that a heap meets stores its nulls as markers. That was first tried in f8276efe, and removed for lack of time. 45bfa442 reads and writes the same markers, and its nodes were run in turn with newer ones, each of them first.
- **Still open:** a field that an earlier OneHeap listed with no such marker. An empty slot then means both a stored null and no field, so stored data cannot be mended.
- **Why no fix is possible for stored data:** take an object from before the field, and one whose field was set to null, and write a later field of each. Their stored slots are then the same. One JVM gives one the initializer's value and the other null, and to throw would refuse every stored null.
- **What the first attempt got wrong:** each null weighed 192 bytes in a node's cache, and its first read made a value. A marker now has no list of its own, and is known by its type.
- **Cost:** one comparison of names for each unpacked object. A null field takes about 3 bytes in the store where it took 1, and 24 more on a node. A release that adds `long made = System.nanoTime()` to a copied class must list that field.
- **Tests:** `DeployIT.aNewFieldOfACopyHasItsInitializersValue_orIsRefused`, `AddedFieldsIT.aReferenceMayGetItsInitializerInALaterVersion`, and the one after it.
