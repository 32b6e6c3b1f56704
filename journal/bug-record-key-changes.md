# A concurrent map lost its keys when their class was edited

- **How it showed:** A release added, removed or reordered a record's component, made a class a record, or added an `equals`. The map listed 20 keys, found none, and stored them twice.
- **Cause:** A key's bucket comes from its id, its components or its `hashCode`. Only the last way was recorded.
- **Fix:** Before a miss, `StoredKeys` checks that a sample of the stored keys are where this node would put them, and throws if not. That covers heaps from before the fix too. One check is not enough in a rolling deploy, where each version may find the map empty. So `KeyPlacements` lists each class's ways in the type table, and a class with two is checked at every miss.
- **Test:** `EditedKeysIT`.
- **Cost:** A page of the map at the 1st, 4th, 16th... miss, for keys with a class of the program's. For an edited class, at each miss.

Refusing an edited class outright, as `HashRecipes` does, needs no sample. But it knows nothing of older heaps, and stops a program that has moved to a new map.

The check is evidence and no proof. It is skipped while a stripe is away, reads at most 1,024 entries, and two versions can each put a first key at the same instant. Their next misses then throw.
