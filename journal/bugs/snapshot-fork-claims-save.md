# A snapshot's fork made a block claim a save (fixed)

- **Found** by [the check of the promises](../decisions/checking-the-promises.md) (`truthful`).
- **Showed:** a block that had written nothing threw `PartlySavedException`, while a fork of its `heap.snapshot` was unfinished.
- **Cause:** [the first fix](snapshot-claims-partly-saved.md) left such a fork uncounted in the hook for `fork`. From a thread outside the pool, it also passes the pool's hook, which counted it.
- **Fix:** both hooks count in one place, which asks the same record that later forbids the fork to write.
- **Not chosen:** counting nothing that a thread hands over in a snapshot. A task that it submits to a pool is no fork, and can save.
- **Tests:** `RethrownRefusalsIT.norDoesASnapshotsForkFromAPlainThread`, and `butATaskThatASnapshotHasSubmittedCounts` for the other side.
