# Two harmless edits made a release read old objects as something else

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** A new anonymous class took a stored one's number, and so its objects. A superclass's new field took the slot of a subclass's field of the same name.
- **Cause:** Both were matched by a name that an edit elsewhere can move.
- **Fix:** `LocalClasses` keeps each numbered class's method, supertype and place in the type table, and throws if they differ. `FieldNames` throws when a field starts or stops hiding another. Each error names the line that settles it.
- **Test:** `EditedNamesIT`.

An older heap has no origins. The first node that used a class recorded its own, and so missed a swap in that very deploy.
It now throws if the class has a sibling of the same method and supertype, until a line says that they have kept their order (`anAnonymousClassWithNoRecordedOriginMayHaveSwapped`).

Two classes of one method and supertype are told apart by a digest of their code. A node throws if both have new code, and asks for a line that says whether they moved.

At first it threw only if one also had the code that the other had lost. That left `deploy-swaps-stored-meaning` open: a release that swaps two and edits both can have the very class files of one that edits both in place.
No check can refuse the first and pass the second, and the wrong guess was that the second must pass. It costs one line in the renames, once, while the first silently reads a discount as a surcharge.
An edit to only one of them needs no line. `twoAnonymousClassesThatSwapPlacesAndAreBothEdited` shows the refusal.
