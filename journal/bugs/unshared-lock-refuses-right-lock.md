# Under an unshared lock, a write with the right shared lock was refused

- **Found** by a model that compared the manual with the last release's promises. One was that a slot which is always written under one lock is never refused.
- **Shows:** a `synchronized` service reads a synchronized list's `size` for a gauge. Another node adds an element. The service's own `add` then throws `BatchRefusedException`, though it does not rest on that size.
  With no unshared lock it is saved. Nothing is lost.
- **Cause:** the [check for lost updates under an unshared lock](../../docs/guides/lost-updates.md) knows what a thread has read, but not what the value went into. It tells only a size that is logged or compared from one that numbers the new element.
- **Not built:** following a value through the method that read it. One that leaves the method, as a gauge's does, can come back into the write.
- **Fix:** the node [keeps the grant](../decisions/rule-unshared-locks.md) from the read to the write, for up to 250 ms.
