# A thread's 65th unshared semaphore was no lock, so an update under it was lost (fixed)

- **Found** by a model acting as a tester of the first fix for [kept-permits-are-quadratic](kept-permits-are-quadratic.md), which caused it.
- **Fix:** that fix is undone.
- **Test:** the case of this name.
