# Two harmless edits made a release read old objects as something else

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** A new anonymous class took a stored one's number, and so its objects. A superclass's new field took the slot of a subclass's field of the same name.
- **Cause:** Both were matched by a name that an edit elsewhere can move.
- **Fix:** `LocalClasses` keeps each numbered class's method, supertype and place in the type table, and throws if they differ. `FieldNames` throws when a field starts or stops hiding another. Each error names the line that settles it.
- **Test:** `EditedNamesIT`.

An older heap has no origins, so the first node that uses a class records its own.

Two classes of one method and supertype are told apart by a digest of their code. A node throws if both have new code, and one has what the other had. If a release swaps two and edits both, its class files can be the very ones of a release that edits both in place, whose objects must be read as they are. So no check can find that and pass the other. `twoAnonymousClassesThatSwapPlacesAndAreBothEdited` is expected to fail.
