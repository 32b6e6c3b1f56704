# An unlisted rename of a field that was listed as new reads a default (open)

- **Found** by an independent, model-run test of the fix for [new-version-first-refuses-old](new-version-first-refuses-old.md), on real processes.
- **Shows:** the first release that a heap meets has the line `Account#balance = balance`, and stores 5000. The next renames that field, and has no line. It reads 0, and does not throw.
- **Cause:** `DroppedFields.awaitsOlderRelease` takes the second release for the one that came before the line.
- **Not fixed:** the heap sees the same two classes in a right rollback, which must be admitted.
- **Test:** the slow case of this name.
