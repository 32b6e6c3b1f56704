# A map took every key for absent after a part of the key had changed its type (fixed)

- **Found** by a model acting as a tester of the operator's tools.
- **Showed:** `record Card(String id)` became `Card(UUID id)`. A set of 100 blocked cards then contained none, with no exception.
- **Cause:** the check before a miss skips the keys that the node cannot read, as being of other classes. These were of the very class that it looked for.
- **Fix:** on meeting such a key, it matches the sought key's classes with the type table, which throws and names the field.
- **Test:** `EditedKeysIT.aMissThrowsIfAPartOfTheKeyHasAnotherTypeNow`.

That check was a sample, and was left out while a stripe was away, as a model-run reading of this page pointed out.
A node now matches a key's classes with the type table before it first places one, so no miss passes unchecked. That costs one look-up for each class. `EditedKeysIT.soItDoesIfNoSampleMeetsSuchAKey` shows it.
