# A rendering's locks showed values from before a saved change

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed by [sealed renderings](../decisions/rule-sealed-renderings.md). This page has the earlier fix that those replace, and the trials that led to them.

**How it showed.** One node's change returned, and another then ran `toString` or Jackson. In 62% to 94% of the renderings, a synchronized getter, an atomic or a concurrent map gave the old value.
After the first fix, a getter could still learn of a change from a socket or a volatile field, take the lock, and not see it.

**Cause.** The first plain read opened a moment from the cache, and the rendering kept it across its locks.

**Fix.** A rendering asks every stripe for its stamp, and under a lock reads nothing older. It asks as it opens, unless 1,000 renderings that began with the same type have taken no lock.
Otherwise it asks at its first lock. A moment that cannot then move that far gives way where a locked object differs, to exactly that stamp, so all locked reads are one state.

It asks again at the first lock after anything that could tell it of a change: a wait, input, or the application's unshared monitors, locks, volatile fields, atomics and concurrent collections.
Between two such points it takes effect in one instant, with all its locks. A change that is saved meanwhile comes after those locks, and nothing in the program can place it before them, short of a library's lock, a clock or native code.

**Why not at every lock.** A rendering reads `free`, one batch changes `free` and `sold`, and the rendering then locks and reads `sold`. The new value shows part of a batch, against `moment`, and the old one is right only if the lock counts as taken earlier.
No third value exists, a rendering cannot be run twice, and an exception would fail most renderings beside a busy writer.

| Option | Why not |
|---|---|
| Every lock ends the moment | It tears a `toString` beside an unrelated adder |
| Give way at every lock that a writer has released since | A list of objects with synchronized `toString` then shows half a batch |
| Always ask at the first lock | Tried. A plain getter and then a synchronized one tore in 83% of renderings, beside a busy writer |
| Keep each lock until the rendering ends | It deadlocks with writers that lock in another order, and plain getters still tear |
| A round trip as every rendering opens | Each log line would wait for every stripe |

**What that left.** A change that was saved while the rendering ran was still missed:

- by a lock or volatile state, if only a library's lock, a `Vector`, a clock or native code tells of it;
- by a getter that uses unshared state *under* the lock. It can put an old value in a cache that the writer has just cleared, and the cache then stays wrong;
- by reads after the lock, such as of a list that a synchronized getter returns, unless a read under the lock has moved the moment.

The last two were found while trying to fix the first. Two rules that need no list of signals were built, and both are undone.
The counts are of renderings that showed part of a batch, beside a writer on another node that never rests.

| Commit | Rule | Why it is undone |
|---|---|---|
| "End a rendering's moment at each lock that has been held since" | A lock whose stamp is past the moment ends the moment | Jackson tore 27 of 61 with a plain and then a synchronized getter, and 2 of 32 with two synchronized ones. A set of objects with synchronized `toString` tore 46 of 100 |
| "Let a rendering's locks count as earlier only while it is sealed" | The same, unless the rendering began with a shared object and has met none of shipping's guards, so that nothing can have told it | Those shapes tore 0 of 89, 46 and 220, but 92 of 286 with an unshared object at the top. And a getter that met a guard after an old read under its lock had to throw |

A model acting as a tester showed what that exception costs, with no fault. A `toString` that formatted a date threw once for each class and node, and a logged list lost the payment of the block around it.
Thrown in an enum's initializer, it broke that class until the JVM ended. An inner lock could also end the moment beneath an outer one, so a synchronized `toString` saw its own fields change, and the seal missed library code that Jackson calls. With no exception the old value reaches the cache, and a getter's callees are not known before they run.

**Cost.** One round trip to all leased stripes, for a rendering that may take a lock or read volatile state, and one more for each lock that follows such a point. A stripe that is away holds it up for a lease at most.
