# A task was refused over its own key of a `LinkedHashMap` (fixed)

- **Found** by a model acting as a tester of the fixes to renderings and handovers.
- **Showed:** it threw after 2 s, also after `computeIfAbsent` on other maps.
- **Cause:** those calls counted as reads of the whole map, which the parent had changed.
- **Fix:** they name their own entry.
- **Test:** `ElementsIT`.
