# While any thread held a lock, evicted copies stayed in memory

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

**How it showed.** With `-Xmx256m`, reading 2,000 strings of 200 KB worked. While an idle thread held a leader's lock, the node ran out of memory.

**Cause.** The check on lost updates keeps each outdated or evicted copy, to find later which slots have changed. Only their number was bounded.

**Fix.** They may take a quarter of the cache's size. Past that, versions are dropped, those of unread objects first, and the node remembers only a stamp.
A write that may have missed a change there asks the stripe, which knows each slot's last change. The old versions in a section's list are bounded in the same way.

Keeping versions only of what was read would miss a lock-free read that has loaded its copy and not yet listed it. Refusing whenever the stamp has moved would fail objects whose parts have different locks.

**Test.** `HeldLockMemoryIT`.
