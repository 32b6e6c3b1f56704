# virtual-threads-use-up-carriers

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed, but for waiters inside other monitors.

- **Showed:** on JDK 21, 1,000 virtual threads in `compute` or `atomically` hung for good.
- **Cause:** the waiters kept all 256 carriers, and the holder had given up its own to sleep.
- **Fix:** before JDK 24 a collection's function runs inside a real monitor, as in `ConcurrentHashMap`, and so keeps its carrier. A body of `atomically`, a root's supplier and a delegated method may give theirs up. Once one has had its lock for 50 ms and 128 waiters keep carriers, further waiters for that lock that hold no other give up theirs.
- **Test:** `VirtualThreadsIT.holdersThatSleepInAFunctionOrAnAtomicBodyGoOn`, which can fail only on JDK 21 to 23.
- **Cost:** on those JDKs, a collection's functions run at most one to a carrier, and a waiter wakes every 50 ms.
- **Not chosen:** pinning every holder, which was tried: bodies that joined other virtual threads then hung. Nor do all waiters unmount, since those inside `synchronized` cannot, and would starve the head of the queue.
- **Limit:** over 256 waiters that are inside other monitors can still starve such a body, as they can the holder of a JDK lock.
  `VirtualThreadsIT.soDoesABodyWhoseWaitersAreInsideOtherMonitors` is expected to fail.
- **Tried, in 2d43b053, and undone:** raising the JDK's bound on carriers from 256 to 32,767, with no waiter giving its own up. That test then passed on JDK 21, with 422 platform threads for 400 virtual ones.
  So each waiter would cost a platform thread, also in the programs that now need none, and the node would override a safeguard of the whole JVM.
