# A rendering's locks showed values from before a saved change

Fixed for every change that was saved before the rendering's first lock, or before its last pause.

**How it showed.** One node's change returned, and another then ran `toString` or Jackson. In 62% to 94% of the renderings, a synchronized getter, an atomic or a concurrent map gave the old value.

**Cause.** The first plain read opened a moment from the cache, and the rendering kept it across its locks.

**Fix.** Before its first lock a rendering asks every stripe for its stamp. Under a lock it then reads nothing older than those and that lock.
A moment that cannot move that far gives way where a locked object differs, to exactly that stamp, so all locked reads are one state.

| Option | Why not |
|---|---|
| Every lock ends the moment | It tears a `toString` beside an unrelated adder |
| Give way at every lock that finds the moment old | A list of objects with synchronized `toString` then shows half a batch |
| A round trip as every rendering opens | Each log line would wait for every stripe |

A change that is saved between two locks of one rendering, with no pause, is not shown. The result is that of a JVM that rendered faster.
Showing it would tear the rendering, and nothing can do both.

**Cost.** One round trip to all leased stripes, for a rendering that takes a lock or reads volatile state. A stripe that is away holds it up for a lease at most.

**Tests.** `OneMomentIT`, `RenderingScenariosTest`.
