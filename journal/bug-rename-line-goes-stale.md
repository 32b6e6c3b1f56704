# Renaming a class cancelled the renames of its fields

- **How it showed:** A saved total of 250 read as 0, once its class or package had been renamed too.
- **Cause:** A field's line matched only the class's present name.
- **Fix:** A line whose class has the same heap name throws, and says how to write it. Obeying it would be silent for a heap whose nodes have ignored it, and have written to a new slot since.
- **Left:** a line whose class is mistyped is ignored, and its field reads as zero.
- **Test:** `EditedNamesIT`.
