# A field that was renamed with no line read zero (fixed)

- **Found** by a model's reading of the manual, and shown by an independent, model-run test.
- **Showed:** a release renamed `balance` to `cents`. A wallet with 5,000 read 0, with no exception and no line in the log.
- **Cause:** fields match by name, and nothing looked at a stored field that the class no longer had. A session's copies had the same flaw.
- **Fix:** a version that is the first to have a field, and lacks a stored one of its type, throws as it first uses the class. It names the line for a rename, and the one for a new field.
- **Test:** `EditedNamesIT.aRenamedFieldWithNoLine`, and two in `DeployIT`.
- **Cost:** a release that does remove one field and add another of its type needs a line. A class that lacks a stored field has one more entry in the type table.

As first landed, it also refused to cache a result with such a field, though an entry of the old shape is only a miss. Now a cached result may list the class, and the heap keeps the doubt.
On that node an older object's field then throws, and on any other so does a first use outside a cache. That [left a way to lose data](cached-rename-stores-unread-field.md).

The heap cannot tell which version is the older. That [refused the older one](new-version-first-refuses-old.md), if the newer was the first ever to use the class.

That entry lists what the latest version lacked. Without it, one removed string would make every later string need a line.
Throwing only at the read of an older object was weighed. It would come late, after new objects had been stored that old nodes read as zero, and it would refuse deploys that were made on 0.3.0.
