# Renaming a variable emptied what a stored class had captured

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** A stored rule that had captured 20 gave a tax of 0.
- **Cause:** The compiler's field `val$percent` matched by name, as one removed and one added.
- **Fix:** `FieldNames` throws if the heap has the type without such a field, and names the line to list.
- **Test:** `EditedNamesIT`.
