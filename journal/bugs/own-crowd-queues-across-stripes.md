# A crowd on a lock's own node waited for most of a minute

**Found** by a model, while measuring [what bounds a holder](../decisions/what-bounds-a-holder.md) on four stripes. Two nodes of 700 threads shipped 3,000 sections a second, while about 650 threads of one node waited for up to 38 s.

**Cause.** A thread that finds its lock on its own node takes it there. With a lock of another stripe in hand it then keeps it for a round trip and a save, so a burst queued up. Once other nodes shipped, each visit of the lock served one of those threads.

**Fix.** Once eight threads queue for a lock, and one has a lock of another stripe, later ones offer their sections. The stripe counts such offers as heat, even from the lock's own node, which then serves them in runs.

**Cost.** None was found. A node that is alone on such a lock gains too: in the simulator, with round trips of 10 ms, from 50 sections a second to all the 2,300 that it was offered. Threads that have queued stay in the queue, so up to a few dozen still wait for a visit each.

**Test.** `OwnCrowdTest`.
