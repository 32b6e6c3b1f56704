# An array attribute with one element of a new class read as null (fixed)

- **Found** by a model acting as a tester of the operator's tools. It is a hole in the fix for [`rolling-deploy-empties-copy`](rolling-deploy-empties-copy.md).
- **Showed:** in a rolling deploy, an old node read a basket as null and stored a new one over it. So it did with an exception whose cause had a new class.
- **Cause:** a session takes a directly missing class for the attribute's own. Only a value wrapped the failure of a part.
- **Fix:** so does whatever is read as an instance is made, or as an array is handed out.
- **Test:** `EditedNamesIT.aPartsMissingClassIsNotTakenForThatOfTheWhole`.
- **Cost:** none.
