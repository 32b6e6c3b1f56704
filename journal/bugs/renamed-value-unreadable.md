# A rename did not apply to a registered value

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** Each release threw on the other's values, and asked for a class that it did not have.
- **Cause:** The type's name has a prefix, so no line matched it.
- **Fix:** The class's name is translated. Reading also accepts a later name, which earlier agents stored.
- **Test:** `EditedNamesIT`.
