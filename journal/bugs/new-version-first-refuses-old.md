# The older release is refused if the newer used the class first (fixed)

- **Found** by an independent, model-run test of the fix for [unlisted-rename-is-new-field](unlisted-rename-is-new-field.md), on real processes.
- **Showed:** release 2 removed `coupon` and added `note`, with its line, and stored the class's first object. Release 1 then threw, as it would in a rolling deploy or a rollback. It worked on 0.3.0.
- **Cause:** to the heap, release 1 adds a field and drops another of its type. `AddedFieldsIT.theNewVersionMayComeFirst` gives the older version a line, which a running release cannot get.
- **Fix:** a line that lists a field as new, where the heap has no other of its type, tells of a release that the heap has yet to meet. The first such release is admitted. With no line, a field that is declared at another place than the dropped one throws only when it is read in an older object.
- **Tests:** `EditedNamesIT.theReleaseBeforeAListedFieldMayComeSecond`, and `AddedFieldsIT.theNewVersionMayComeFirst`, which has no line again.
- **Cost:** one more entry in the type table for a class that has changed. A release that renames such a listed field, and deletes its line, is taken for the older one. The rule for no line leaves [moved-rename-reads-default](moved-rename-reads-default.md).
