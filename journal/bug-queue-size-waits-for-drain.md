# A queue's `size` deadlocked with a `drainTo` into a synchronized list (fixed, but for a put in a shared queue)

- **Found** by a model acting as a tester of the clients.
- **Showed:** one thread drains a `LinkedBlockingQueue` into a synchronized list. Another holds that list's monitor and calls `size`, which takes no lock in the JDK. Both hung, also if nothing was shared. So did `offer`, and any call on a `ConcurrentLinkedQueue` while `contains` or `remove` waited in a synchronized `equals`.
- **Cause:** every queue had one lock, which was held while the program's code ran.
- **Fix:** an unshared `LinkedBlockingQueue` keeps its length beside the lock, and its drain lets puts in while the target has control. A shared one's `size` goes round a writer after 1 s, as a map's `get` does. The lock-free queues read a chunk at a time, and call `equals` with no lock.
- **Test:** `BusyQueuesIT`, and the case of this name.
- **Cost:** `remove(Object)` on a shared lock-free queue takes a read lock for each 128 elements that it passes, and then the write lock.
- **Still open,** as `shared-put-waits-for-drain`: a put in a shared queue waits for a drain, so it hangs if its thread holds the target's monitor. `BusyQueuesIT.norAPutInASharedOne` is expected to fail.
- **Built and undone,** as "Take a synchronized target's monitor before a shared queue's lock in a drain". That put then went through. But an atomic body keeps the queue's lock after a put, so one that next asked the target's size
  deadlocked with a drain, in the 13th of 200 rounds that all end without it.
- **Left to try:** nothing that keeps the stored form. The drain is one batch, and has drafted the length that the put must write. Ending that batch first lets other takers pass an element that the target then refuses, and lets a node's death lose what a shared target had yet to get. A lock and a count for each end would be a new data format.
