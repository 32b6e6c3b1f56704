# replace-all-spins-when-shared

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** `ConcurrentHashMap.replaceAll` never returned if the map became shared meanwhile.

**Cause.** The JDK retries in its own table, which the sharing had emptied, until the shell's `get` gives null.

**Fix.** The function is wrapped so that it throws once the map is shared. The caller gets the `ConcurrentModificationException` of any write at that moment.

**Test.** `CallbacksIT.aConcurrentMapsReplaceAllEndsIfTheMapBecomesShared`.
