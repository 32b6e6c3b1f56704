# An eviction reset local fields, emptied a `WeakHashMap` and ran a `Cleaner`

Fixed, up to a bound.

- **How it showed:** After 150 MB of other data, a reachable object's transient field read 0, its entry in a `WeakHashMap` was gone, and its cleaner had run.
- **Cause:** An evicted instance is only weakly held, and the next read makes another.
- **Fix:** `KeptInstances` holds an instance, but not its copy, once a local field has something in it or a weak or phantom reference is made to it. It lets go when the collector's report says that no root reaches the object, so the object is still freed and its cleaner still runs. The agent hooks the constructors of the two references, and writes to fields that are listed as local.
- **Test:** `EvictedStateIT`.
- **Cost:** About 256 bytes for each such object that the node has met, and its garbage lasts one cycle more. A type test in each weak reference's constructor.

What is left:

- **The bound**, an eighth of the JVM's heap. A heap may be larger than any node, so some bound there must be. A refusal at the bound was weighed and not built. It would stop a loader that gives each of millions of objects a transient logger, which is right today, and a busy node whose kept objects are garbage that no cycle has reached yet.
- **An object that only another unlinked object refers to** is let go. To tell it from garbage, the stripe would have to mark from a node's other handles before it answers for these, which is new protocol. That is a fix left to try.
- **A `WeakReference` with no queue to an array** does not keep it, since that is how `ArraysIT` sees arrays go.
