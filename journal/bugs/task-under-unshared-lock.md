# Under a service's monitor, a task's read or write was not checked

Found by a model acting as a tester of the core.

- **How it showed:** `synchronized void sell()` read a count in a pool's task, waited for it, and wrote the count plus one. On two nodes, 600 sales were confirmed and 313 counted. A write in a task did the same.
- **Cause:** What a thread had seen under an unshared lock was its own, and a task inherited only shared locks.
- **Fix:** A task, fork or thread that is handed over under an unshared lock holds a `LentLocks` until the lock is left. Their reads are noted, and their writes judged. `sibling-read-refuses-write` tells whose reads count.
  A strand is now also tied to its thread's unshared locks as it is made, and not at its first read of a field.
- **Test:** `LentLocksIT`.
- **Cost:** While the lock is held, those tasks read through the node's mutex and ship nothing. That holds even if nobody waits for them, which cannot be known.

Items in the application's own queues lend nothing: their takers are mostly workers that nobody waits for.
