# An eviction reset local fields, emptied a `WeakHashMap` and ran a `Cleaner`

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed, up to a bound.

- **How it showed:** After 150 MB of other data, a reachable object's transient field read 0, its entry in a `WeakHashMap` was gone, and its cleaner had run.
- **Cause:** An evicted instance is only weakly held, and the next read makes another.
- **Fix:** `KeptInstances` holds an instance, but not its copy, once a local field has something in it or a weak or phantom reference is made to it. It lets go when the collector's report says that no root reaches the object, so the object is still freed and its cleaner still runs. The agent hooks the constructors of the two references, and writes to fields that are listed as local.
- **Unlinked objects:** a handle keeps its last copy softly when the report finds it unreachable. So what a program still holds keeps the instances that it refers to, and the JVM frees the rest. A node does that only once an object with local state has been unreachable.
- **Test:** `EvictedStateIT`.
- **Cost:** About 256 bytes for each such object that the node has met, and its garbage lasts one cycle more. A type test in each weak reference's constructor.

What is left:

- **The bound**, an eighth of the JVM's heap. A heap may be larger than any node, so some bound there must be. Both other choices were built, and tried on a loader that gives each of 300,000 rows a transient listener, with `-Xmx64m`. It ends in 10 s today, and its first rows keep theirs.

  | Commit | The loader |
  |---|---|
  | "Try throwing at the bound on local state" | Throws after 26,000 rows |
  | "Try keeping local state with no bound" | Dies of `OutOfMemoryError` after 253,000 |

- **An unlinked object that the program reaches only through a `ConcurrentHashMap`, or through an object that was evicted before,** is let go. Only the JVM's collector knows which unlinked objects the program holds, and it can follow only references that are on the node. Fetching the rest would keep all garbage alive, since the stripe marks whatever it sends.
- **A `WeakReference` with no queue to an array** does not keep it, since that is how `ArraysIT` sees arrays go.

**Left to try:** nothing for the first two. Each other choice at the bound was built, and stops a program that runs today. The third could be ended only together with another way for `ArraysIT` to see arrays go.
