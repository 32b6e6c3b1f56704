# Keeping the permits of many semaphores took quadratic time (fixed)

- **Found** by a model acting as a tester of the clients. The release does not have it.
- **Showed:** a method that kept the only permit of many unshared semaphores took over 15 s, where the release took 44 ms.
- **Cause:** such a semaphore counts as an unshared lock, and each call rebuilt the list of all that its thread held.
- **Fix:** a thread that has 64 in that list notes no more semaphores. It already counts as locked.
- **Test:** the case of this name, which did not end in a minute before.
- **Cost:** a thread that gives back the first 64 and keeps later ones counts as holding no unshared lock.
