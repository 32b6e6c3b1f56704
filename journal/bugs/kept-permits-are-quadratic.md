# Keeping the permits of many semaphores took quadratic time (`kept-permits-are-quadratic`, fixed)

- **Found** by a model acting as a tester of the clients. The release does not have it.
- **Shows:** a method that keeps the only permit of very many unshared semaphores took over 15 s, where the release took 44 ms.
- **Cause:** such a semaphore counts as an unshared lock, and each call rebuilds the list of all that its thread holds.
- **Built and undone:** noting at most 64, in "Note at most 64 unshared semaphores as one thread's locks". A thread that gave back those and kept a later one counted as holding none, and [lost an update](many-permits-lose-update.md). That is worse.
- **Fix:** the list is doubly linked, and a map finds a lock's link. Other threads read the list with no lock, so they follow only the outward links, which a removed link keeps.
  Locks that are left for the thread are dropped once they are innermost. Without that, each read after a method that had kept its permits for good would walk them all.
- **Test:** `UnsharedLocksTest` bounds the looks at 5,000 locks.
