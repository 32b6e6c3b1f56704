# A new class with a renamed class's name took its objects

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** A saved `LegacyOrder` read as an empty `Order`.
- **Cause:** Both had one heap name, and the first to load won.
- **Fix:** Storing or reading either throws while both exist, and names the line that gives the new one a fresh name.
- **Test:** `EditedNamesIT`.
