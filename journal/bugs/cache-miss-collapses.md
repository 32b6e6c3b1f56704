# Nodes that kept missing the same keys took turns

- **Found by:** the measurement of [the fixes' cost](../decisions/cost-of-fixes.md). The fix of [miss-outlasts-task-that-evicted](miss-outlasts-task-that-evicted.md) caused it, in 321d1a4e.
- **Showed:** a Spring cache's results were never stored, as with `unless` or an exception. Two nodes' misses were 160 to 840 times slower than in 45bfa442, and waited for a paused node.
- **Cause:** bodies that evict share a read lock, so each miss tried that lock as a writer, under a second write lock. Both moved between the nodes.
- **Fix:** such a body also saves a warning for the key's partition (`UnsavedEvictions`). A miss reads that from its node's cache, and tries the locks only if it is there. The first miss that finds no such body in the partition removes it.
- **Not chosen,** and not built: a warning for each key, which needs a sweep. A mark among the entries, which a clear would remove. A write lock for the body, since bodies would deadlock.
- **Cost:** each eviction or put in an atomic body takes two more locks, and a save if there is no warning yet. It waits for a paused node that has missed any key of that partition, and the save needed room in the store ([since fixed](full-store-refuses-eviction.md)). Misses in that partition, one of 1,024, still take turns until the body is saved, and the next one can wait for the body's node if that is paused. A cache keeps up to 1,024 warnings.
- **Test:** `MissesIT`. In 1,000 misses it counted 2,000 write locks before the fix, and allows 49.

Two nodes missed the same 20 keys. Each figure is from one run on three cores of a loaded machine.

| | Before | After |
|---|---|---|
| Misses in 5 s | 14,016 and 1,515 | 519,138 and 419,205 |
| The longest miss while the other node was paused for 5 s | 3,023 ms | 105 ms |
| Bodies in 10 s that each evict two of the keys, beside those misses | 5,537 | 3,519 |

In each of those bodies another thread missed and put the key, and no such result was stored. Nor was one in 6,492 bodies on servers of 45bfa442, whose active was killed meanwhile.
