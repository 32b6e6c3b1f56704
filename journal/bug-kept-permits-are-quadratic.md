# Keeping the permits of many semaphores takes quadratic time (open)

- **Found** by a model acting as a tester of the clients. The release does not have it.
- **Shows:** a method that keeps the only permit of very many unshared semaphores took over 15 s, where the release took 44 ms.
- **Cause:** such a semaphore counts as an unshared lock, and each call rebuilds the list of all that its thread holds.
- **Built and undone:** noting at most 64, in "Note at most 64 unshared semaphores as one thread's locks". A thread that gave back those and kept a later one counted as holding none, and [lost an update](bug-many-permits-lose-update.md). That is worse.
- **Left to try:** a map in place of the list. Other threads read that list with no lock.
- **Test:** the case of this name.
