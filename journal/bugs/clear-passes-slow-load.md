# A map's `clear` passed a `computeIfAbsent` that was running (`clear-passes-slow-load`, fixed)

- **Found** by a model that was trying to break the fix of `remove-passes-slow-compute`.
- **Showed:** a cache loaded an old value for 100 ms. The program changed the database and called `clear`, and the old value was saved afterwards. The JDK's `clear` waits at the reserved bin, though its documentation does not promise that.
- **Cause:** `clear` finds its entries by a scan of what is saved. A key that is only locked is in no scan, and a bucket's lock does not name its map.

## First: waiting

- **Fix:** the function of `computeIfAbsent` or `compute` for an absent key holds a read lock on its key's stripe, and `clear` first takes each such lock for writing.
  It stops waiting after 1 s if its thread or its parent holds a shared lock, and otherwise after 20 s.
- **Test:** three nodes that loaded and cleared one cache for 12 s saw no stale entry in four runs, on one stripe or three. Without the fix each saw 10 to 35.
- **Cost:** a cached read lock for each such function, and two round trips a stripe for each `clear`. In that run, on an overloaded machine, there were half as many calls of `clear`, and the slowest took 3.6 s for 1.6 s.
  A node that has cleared keeps both grants until the next function asks. A model acting as a tester killed or paused it there, and a load of a new key took 2.9 to 3.1 s, which is the lease, for 29 ms.
- **It left open:** a function that outlasts the wait, or that runs in an atomic body.

**Built and undone,** as f5b894e1: a wait with no limit. A request holds its session's lock, which one JVM does not have. A model acting as a tester showed a request that cleared a cache while another's loader wanted that session.
Both stood for 30 s, in a program with no lock. With the limit they end after a second. A longer one would only trade a stale entry for a longer stall, since nothing tells `clear` what a function is waiting for.

That fix first had one lock a stripe, which a waiting `clear` closed to new functions. Beside a load of 5 s and a `clear`, on a busy machine:

| | Other loads | The slowest |
|---|---|---|
| With no wait | 916 | 21 ms |
| One lock | 260 | 1,369 ms |
| Two locks | 982 | 113 ms |

## Chosen: overtaking (`Clears`)

Any wait needs a limit, and past it the entry is stale. So `clear` does not wait. It raises a count, and a load that began before that returns its value and stores nothing.
The JDK gives the same if the load ends just before the clear.

| Question | Answer |
|---|---|
| Where is the count? | A first version had it in the map's own object, so each load needed that stripe. Each stripe has one, beside its keys |
| A full store | It would refuse the first count, and so the very `clear` that should free it. Running loads share a lock, which `clear` only tries. If that is unused, it writes nothing. Otherwise a full store may refuse it before it removes anything |
| A `clear` in an atomic body that is undone | The count is part of that batch. A load that waits for it lets its key go after 1 s, since the body may want that, and stores afterwards if the count is unchanged |
| A load in an atomic body | The body reads the count again as it ends: see below |

Not built: no count at all, with a recall of the shared lock as the news. A grant is also recalled to be lent back, and an undone clear could not take the news back. Either would drop an entry that nobody had cleared.

**Cost:** three cached read locks for each load, where there was one. **Tests:** `ReadsBesideWritersIT`, `FullStoreIT`.

## An attempt to break it

Loaders and a clearer on two and three nodes, with a pause of 7 s or on three stripes, saw no stale entry. But the fix had made two deadlocks.

| Deadlock | Fix |
|---|---|
| An atomic body loaded, kept the count's read lock, and then wanted a lock under which another thread cleared. All later loads stood behind that `clear`. It took under 3 s on three nodes | The body keeps no such lock. It reads the count as it ends, and removes its entry if that has risen. If it has written the key again, that write may be meant to follow the `clear`, so it is refused |
| A body cleared, and then wanted a lock under which another thread loaded | A load whose thread has any other lock is refused after 5 s. Storing nothing would lose the entry if the `clear` were undone |

Refusing every overtaken body would be simpler, but would fail a plain cache at each `clear`. With the fix, the first program made 53 bodies and 40 clears in 8 s, with no refusal.
