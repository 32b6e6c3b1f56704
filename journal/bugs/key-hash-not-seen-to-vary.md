# A concurrent map missed keys whose hash varied in a way that bytecode did not show

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** A second JVM found none of 20 keys whose `hashCode` used a helper, a class's hash, an array's identity, a transient field or `ordinal()`.
- **Cause:** `HashRecipes` reads only the key's own code, and trusts any call that gives a primitive.
- **Fix:** The check of [stored keys](record-key-changes.md) before a miss needs no bytecode, and throws for all of these. The first store is still accepted, since one JVM cannot tell.
- **Test:** `EditedKeysIT`, with the edit `SHIFTS_ORDINAL`.
