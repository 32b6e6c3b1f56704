# A cleared collection's elements were not freed

- **Found** by a model while fixing or testing other bugs.
- **Showed:** after `clear` on a `HashSet`, a `TreeSet` and a `PriorityQueue` that the program kept, none of their 22 MB was freed in a minute, in a store of 32 MB.
- **Cause:** a hashed collection's index holds the last version that it covered, softly, to compare the next with. The checks of order had just copied that. A JVM with room keeps a soft reference for many minutes, and the node reported all that the version referred to as held.
- **Fix:** `RememberedVersion` lets go whenever the node runs the JVM's collector to free the stripe's garbage.
- **Not chosen:** a weak reference. Any young collection between two changes would then cost a walk of all keys.
- **Test:** `ClearedCollectionsIT`.
- **Cost:** after such a run, a collection that has changed since its last search is indexed or checked anew.
