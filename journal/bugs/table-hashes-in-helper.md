# A table that hashed in a helper took keys whose hashes differ between nodes

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** Two JVMs put the same six constants of a JDK enum in Agrona's `Object2IntHashMap`, which then had twelve keys.
- **Cause:** The agent knows a hashing helper only by its name and shape.
- **Fix:** The [check of stored keys](hash-differs-between-jdks.md) reads no bytecode, so the second JVM throws before it misses. The first store is still accepted.
- **Test:** `EditedKeysIT`.
