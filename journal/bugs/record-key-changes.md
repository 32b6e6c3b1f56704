# A concurrent map lost its keys when their class was edited

- **How it showed:** A release added, removed or reordered a record's component, made a class a record, or added an `equals`. The map listed 20 keys, found none, and stored them twice.
- **Cause:** A key's bucket comes from its id, its components or its `hashCode`. Only the last way was recorded.
- **Fix:** The type table lists each *way* in which some version has placed a class (`KeyPlacement`), with a digest of all that a `hashCode` reaches. If a class has two, or the map is older than that list, the first miss walks the whole map and throws at a key that is out of place. The map's own object records the ways that have passed (`CheckedWays`), so one walk serves all nodes, and the other version must walk again before it misses.
- **Test:** `EditedKeysIT`.
- **Cost:** One walk for each such map, under its guard. For a class with two ways, a read lock at each miss. Other programs pay only for the sample.

The first fix was a sample of 32 keys alone, which missed an edited key behind many others. It stays, for a hash that differs though no code is seen to.

Refusing an edited class outright, as `HashRecipes` does, needs no walk. But it knows nothing of older heaps, and stops a program that has moved to a new map.

**Two first keys at once.** Found by reading. Two versions could each put their first key of a class while the other's was still unsaved, and both were stored. Checking again after the write came too late, and did nothing inside `heap.atomically`.

Now a thread that adds such a key holds a read lock, a *fence*, from after its function until the key is saved, and checks its way again under that. A walk takes all the fences of its class in that map, so it misses no key.
Each stripe has its own fence, and its own mark that the class is disputed. So an insertion needs no other stripe, and a node that cannot reach the type table still learns of the dispute.

It costs two cached read locks for each new key with a class of the program's in it, and a round trip for a node's first in each map and stripe. The tests are `EditedKeysIT.aKeyIsRefusedIf…`.
