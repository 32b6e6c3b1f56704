# A queue's `size` deadlocked with a `drainTo` into a synchronized list (fixed)

- **Found** by a model acting as a tester of the clients.
- **Showed:** one thread drains a `LinkedBlockingQueue` into a synchronized list. Another holds that list's monitor and calls `size`, which takes no lock in the JDK. Both hung, also if nothing was shared. So did `offer`, and any call on a `ConcurrentLinkedQueue` while `contains` or `remove` waited in a synchronized `equals`.
- **Cause:** every queue had one lock, which was held while the program's code ran.
- **Fix:** an unshared `LinkedBlockingQueue` keeps its length beside the lock, and its drain lets puts in while the target has control. A shared one's `size` goes round a writer after 1 s, as a map's `get` does. The lock-free queues read a chunk at a time, and call `equals` with no lock.
- **Test:** `BusyQueuesIT`, and the case of this name.
- **Cost:** `remove(Object)` on a shared lock-free queue takes a read lock for each 128 elements that it passes, and then the write lock.

## `shared-put-waits-for-drain`

A put in a shared queue still waited for a drain, so it hung if its thread held the target's monitor.

- **Built and undone,** as "Take a synchronized target's monitor before a shared queue's lock in a drain". That put then went through. But an atomic body keeps the queue's lock after a put, so one that next asked the target's size
  deadlocked with a drain, in the 13th of 200 rounds that all end without it.
- **Tried:** ending the batch first, and then filling the target. The put went through. But an element that the target refuses must go back, which overfills a bounded queue and lets other takers pass it.
  And a node's death loses what a target with shared state had yet to get.
- **Chosen:** a second lock, as the JDK has (`DrainLock`). A drain holds it while the target runs, and the elements stay in the queue until the end. Other calls, but for puts, check it under a read lock, which every node caches.
  Its bucket counts what the target has taken, so a target that saves each element by itself saves that count too, and after a death the next thread finishes the removal. The stored queue is unchanged.
- **Cost:** a cached read lock for each call on a shared `LinkedBlockingQueue` but a put. A drain into anything but a plain list, deque or queue also recalls those grants.
- **Tests:** `BusyQueuesIT`.

An attempt to break it mixed puts, timed polls, walks, atomic bodies and drains into a `Vector`, on three stripes or with a node paused for 7 s. The counts balanced, and nothing hung.
