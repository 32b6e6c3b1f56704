# `oneheap locks` misses a deadlock on a lock that was shared while held (open)

- **Found** by a model acting as a tester of the operator's tools. The release has it too.
- **Shows:** two nodes each lock a new object's `ReentrantLock`, store the object, and lock the other's. Both hang, as one JVM would. `locks` exits with 0, and names `oneheap-handover` as each holder.
- **Cause:** that thread holds the shared lock for the plain lock's holder, and awaits no shared lock, so the report has no cycle.
- **No fix was built.** Left to try: a strand could name the thread that it stands in for, and the node's report could list its locks under that thread.
- **Test:** the case of this name.
