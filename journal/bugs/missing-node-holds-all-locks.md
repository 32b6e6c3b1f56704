# A missing node can hold up all locks of a kind (open)

**Found** by a model, as it built [the list of holders](../decisions/known-grants.md). If a node dies with the active, and had a blanket, every lock of that kind waits out its lease. A node has one for its first second or two, and while it takes over 250 free locks a second.

**Cause.** A blanket spares a node the wait for a mirror before each grant. So no mirror knows which locks it has.

**Tried.** 063d14e52 listed a new node's grants at its welcome, and ended its blanket there. The new node's first locks then each wait for a mirror. That changed the round trips, or the order of events, in twelve scripted stories, and several of those are fault tests.
It would also have left the blankets of busy nodes, which a cold node soon earns. So it was removed.

**No fix** is known for callers of the missing node's own locks. They must wait until its lease has ended, and meanwhile they hold their threads.

**Test.** `KnownGrantsTest.aMissingNodeThatHadJustJoinedHoldsUpNoFreeLock`, which is expected to fail.
