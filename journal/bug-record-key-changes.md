# A concurrent map lost its keys when their class was edited

- **How it showed:** A release added, removed or reordered a record's component, made a class a record, or added an `equals`. The map listed 20 keys, found none, and stored them twice.
- **Cause:** A key's bucket comes from its id, its components or its `hashCode`. Only the last way was recorded.
- **Fix:** The type table lists each *way* in which some version has placed a class (`KeyPlacement`), with a digest of all that a `hashCode` reaches. If a class has two, or the map is older than that list, the first miss walks the whole map and throws at a key that is out of place. The map's own object records the ways that have passed (`CheckedWays`), so one walk serves all nodes, and the other version must walk again before it misses.
- **Test:** `EditedKeysIT`.
- **Cost:** One walk for each such map, under its guard. For a class with two ways, a read lock at each miss. Other programs pay only for the sample.

The first fix was a sample of 32 keys alone, which missed an edited key behind many others. It stays, for a hash that differs though no code is seen to.

Refusing an edited class outright, as `HashRecipes` does, needs no walk. But it knows nothing of older heaps, and stops a program that has moved to a new map.

Two versions can each put their first key of a class while the other's is still unsaved. The one that finds its way gone from the map afterwards drops all ways, so the next misses throw. Holding the guard across the write would close that, but a `compute` function that uses the map would then deadlock behind a walk.
