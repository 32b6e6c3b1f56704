# A rendering's locks showed values from before a saved change

Fixed for every change that was saved before the rendering began, or before its last pause.

**How it showed.** One node's change returned, and another then ran `toString` or Jackson. In 62% to 94% of the renderings, a synchronized getter, an atomic or a concurrent map gave the old value.

**Cause.** The first plain read opened a moment from the cache, and the rendering kept it across its locks.

**Fix.** A rendering asks every stripe for its stamp, and under a lock reads nothing older. It asks as it opens, unless 1,000 renderings that began with the same type have taken no lock.
Otherwise it asks at its first lock. A moment that cannot then move that far gives way where a locked object differs, to exactly that stamp, so all locked reads are one state.

| Option | Why not |
|---|---|
| Every lock ends the moment | It tears a `toString` beside an unrelated adder |
| Give way at every lock that finds the moment old | A list of objects with synchronized `toString` then shows half a batch |
| Always ask at the first lock | Tried. A plain getter and then a synchronized one tore in 83% of renderings, beside a busy writer |
| A round trip as every rendering opens | Each log line would wait for every stripe |

A change that is saved while a rendering runs, with no pause, is not shown. The result is that of a JVM that rendered faster.
Showing it would tear the rendering, and nothing can do both.

**Cost.** One round trip to all leased stripes, for a rendering that may take a lock or read volatile state. A stripe that is away holds it up for a lease at most.

**Tests.** `OneMomentIT`, `RenderingScenariosTest`.
