# `oneheap object` showed entries that a skip list or an `EnumSet` does not have (fixed)

- **Found** by a model acting as a tester of the operator's tools. The release has it too.
- **Showed:** a set of two had the size 5, and read `null, "a", true, "b", true`.
- **Cause:** `Browser` lacked the layout of those three classes, and showed their raw slots.
- **Fix:** it has them. docs/operating/monitoring.md names the classes that still show raw slots.
- **Test:** `LookingIT`.
