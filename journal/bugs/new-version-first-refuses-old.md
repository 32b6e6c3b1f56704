# The older release is refused if the newer used the class first (open)

- **Found** by an independent, model-run test of the fix for [unlisted-rename-is-new-field](unlisted-rename-is-new-field.md), on real processes.
- **Showed:** release 2 removed `coupon` and added `note`, with its line, and stored the class's first object. Release 1 then threw, as it would in a rolling deploy or a rollback. It worked on 0.3.0.
- **Cause:** to the heap, release 1 adds a field and drops another of its type. `AddedFieldsIT.theNewVersionMayComeFirst` gives the older version a line, which a running release cannot get.
- **Not fixed:** the heap could note that `note` was listed as new. But a release 3 that renames `note` to `coupon`, and deletes the line, shows it just what release 1 does: the same fields, and no line. Letting one pass lets the other read a default in silence, which is worse. To tell them apart, release 2's line would have to name the field that it removes. That was not tried.
- **Test:** the slow case of this name.
