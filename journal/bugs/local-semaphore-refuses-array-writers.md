# Threads that wrote their own elements of one array threw if they shared a semaphore or a pool

Fixed. Found by a model acting as a tester of client programs.

- **Showed:** four threads each changed one element of an `int[]`, under a lock for each row, and passed a node's semaphore or queue of connections. Half of their blocks stalled for 2 s and threw.
- **Cause:** the threads became each other's tasks. A task's read of any element of an array counted as a read of its parent's draft, so each had to be saved after the other.
- **Fix:** a task depends only on the element that it reads, as it does [in a list or a map](local-flag-refuses-list-writers.md). A limiter [makes no task](unrelated-flag-shows-half-block.md).
- **Test:** `ElementsIT`. **Cost:** none beyond that of those two fixes.
