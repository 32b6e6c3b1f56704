# Old nodes read a default for a field that was renamed and moved (open)

- **Found** by a model, while it fixed [new-version-first-refuses-old](new-version-first-refuses-old.md).
- **Shows:** release 2 renames a field with no line, and declares it further down. It throws at that field in older objects, but may store new ones. Release 1 reads a default in those.
- **Cause:** only a field that stands in a dropped one's place stops the class's first use.
- **Not fixed:** `AddedFieldsIT.theNewVersionMayComeFirst` is a right deploy that shows the heap the same two classes, and needs that default. Refusing both was tried, and was the bug above.
- **Test:** the slow case of this name.
