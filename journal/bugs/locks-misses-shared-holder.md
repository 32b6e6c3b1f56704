# `oneheap locks` misses a deadlock on a lock that was shared while held

- **Found** by a model acting as a tester of the operator's tools. The release has it too.
- **Shows:** two nodes each lock a new object's `ReentrantLock`, store the object, and lock the other's. Both hang, as one JVM would. `locks` exits with 0, and names `oneheap-handover` as each holder.
- **Cause:** that thread holds the shared lock for the plain lock's holder, and awaits no shared lock, so the report has no cycle.
- **Fix:** that thread's strand names the owner of the plain lock, and the node's report lists the lock under the owner.
- **Cost:** none. The JDK does not know a plain lock's readers, so those are still not named, as in a thread dump.
- **Test:** the case of this name.
