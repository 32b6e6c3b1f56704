# A rendering's locks showed values from before a saved change

Fixed for monitors, explicit locks and synchronized collections, whatever tells the rendering of the change.
Open for volatile fields, atomics and concurrent collections, if only a library's lock, a `Vector`, a clock or native code tells it.

**Found by** a model acting as a tester of ordinary Java. The stale cache and the read after the lock were found while fixing the rest.

**How it showed.** One node's change returned, and another then ran `toString` or Jackson. In 62% to 94% of the renderings, a synchronized getter, an atomic or a concurrent map gave the old value.
After the first fix, a getter could still learn of a change from a `Vector` or a clock, take the lock, and not see it. It could also put an old value in a cache that the lock guards,
after the writer had cleared that. And what a synchronized getter returned was read in the old moment.

**Cause.** The first plain read opened a moment from the cache, and the rendering kept it across its locks.

**Fix, for changes from before the rendering.** It asks every stripe for its stamp, and under a lock reads nothing older. It asks as it opens, unless 1,000 renderings that began with the same type have taken no lock.
Otherwise it asks at its first lock. It asks again after a *pause*: a wait, input, or the application's unshared monitors, locks, volatile fields, atomics and concurrent collections.

**Fix, for later changes.** No list of pauses is complete, so the program's locks no longer rest on one. A lock whose stamp is past the moment ends that moment.
The one exception is a *sealed* rendering. It began with a shared object, and has met none of shipping's guards, which allow only listed code. So nothing but the heap can have told it anything,
and its locks count as taken earlier. If it meets a guard under such a lock, it goes on from the latest state, or throws if it has already read an old value there.
The node then remembers the lock's class, so only renderings that are already inside such a lock can throw again.
The seal trusts the renderer, and code that a shared class inherits from a library, to read only the objects that they are given.

**Options.** The counts are of renderings that showed part of a batch, beside a writer on another node that never rests.

| Option | Result |
|---|---|
| Every lock that has been held since ends the moment. Built, as "End a rendering's moment at each lock that has been held since" | Jackson tore 27 of 61 with a plain and then a synchronized getter, and 2 of 32 with two synchronized ones. A set of objects with synchronized `toString` tore 46 of 100 |
| **The same, unless sealed** | None of 89, 46 and 220. With an unshared object at the top, the first shape still tears 92 of 286 |
| The same for volatile state | Not built. A busy counter between two plain getters would tear those, which take no lock at all, and each read would cost a round trip |
| Keep each lock until the rendering ends | It deadlocks with writers that lock in another order, and plain getters still tear |
| A round trip as every rendering opens | Each log line would wait for every stripe |

**Cost.** More renderings [show two moments](bug-rendering-shows-two-moments.md), and the first that loses its seal too late throws. Each of shipping's guards also looks at a flag of the thread's.
One round trip to all leased stripes, for a rendering that may take a lock or read volatile state, and one more for each lock that follows a pause. A stripe that is away holds it up for a lease at most.

**Tests.** `RenderingLocksIT`, `OneMomentIT.aRenderingsLockShowsAChangeThatWasSavedWhileItRan`, `OrderingsIT`, `RenderingScenariosTest`. `OrderingsIT.andSeesItInAnAtomic` is expected to fail.
