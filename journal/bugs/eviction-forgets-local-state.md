# An eviction reset local fields, emptied a `WeakHashMap` and ran a `Cleaner`

**Found** by a model, in the search for the bugs of `61f5d626`.

This is `eviction-forgets-local-state`.

- **How it showed:** After 150 MB of other data, a reachable object's transient field read 0, its entry in a `WeakHashMap` was gone, and its cleaner had run.
- **Cause:** An evicted instance is only weakly held, and the next read makes another.
- **Fix:** `KeptInstances` holds an instance, but not its copy, once a local field has something in it or a weak or phantom reference is made to it. It lets go when the collector's report says that no root reaches the object, so the object is still freed and its cleaner still runs. The agent hooks the constructors of the two references, and writes to fields that are listed as local.
- **Unlinked objects:** a handle keeps its last copy softly when the report finds it unreachable. So what a program still holds keeps the instances that it refers to, and the JVM frees the rest. A node does that only once an object with local state has been unreachable.
- **Test:** `EvictedStateIT`.
- **Cost:** About 256 bytes for each such object that the node has met, and its garbage lasts one cycle more. A type test in each weak reference's constructor.

## No bound

Kept instances were first limited to an eighth of the JVM's heap. Three choices were tried on a loader that gives each of 300,000 rows a transient listener, with `-Xmx64m`.

| At the bound | The loader |
|---|---|
| Log a warning, and keep no more | Ends in 10 s, but only its first rows keep their listeners |
| Throw | Throws after 26,000 rows |
| Have none | Dies of `OutOfMemoryError` after 253,000 |

The first was chosen because the loader ended, which was a mistake: it ended with a wrong answer. There is no bound. One JVM, too, keeps such state or runs out of memory.

## An unlinked object that comes back

The program may reach an unlinked object through a `ConcurrentHashMap` or an evicted object, or another node may hold it and link it again. The JVM sees none of those paths, and collects the instance.

| Option | Verdict |
|---|---|
| Keep the instance until the heap frees the object | The node reports every live instance as in use, so it would never be freed |
| Keep what the local fields held | The same, for a listener that refers to its owner |
| Keep the id, and throw at a later read | Never silent. But a job with a transient logger, which another node takes from a queue and hands back, would throw now and then |
| Keep the id, the numbers and strings, and weak references to the rest (chosen) | The job gets its logger back. A read throws only if something is really gone, or a weak reference or a cleaner has acted |

It throws at every read, since a second thread would otherwise get the reset fields in silence.
Those records must not pile up. Whenever they have grown by half, and by 1,024, the node asks the stripes which ids are freed, with the message that it uses after an expiry.

`anUnlinkedObjectComesBackWithItsLocalStateOrNotAtAll` and `aNodeForgetsTheLocalStateOfWhatTheHeapHasFreed` show both.

A `WeakReference` with no queue to an array does not keep it, since that is how `ArraysIT` sees arrays go.
