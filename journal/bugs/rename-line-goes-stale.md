# Renaming a class cancelled the renames of its fields

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** A saved total of 250 read as 0, once its class or package had been renamed too.
- **Cause:** A field's line matched only the class's present name.
- **Fix:** A line whose class has the same heap name throws, and says how to write it. Obeying it would be silent for a heap whose nodes have ignored it, and have written to a new slot since.
- **Other mistaken lines** read as zero too: a mistyped class, a dot for the `#`, or a second name where the first belongs. `FieldNames` throws at each, if the heap has a field of that type which no field of this version claims. Refusing every line that fits no class would stop a program that has deleted a class and, as the manual says, kept its lines.
- **Test:** `EditedNamesIT`.
