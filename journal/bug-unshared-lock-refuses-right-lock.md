# Under an unshared lock, a write with the right shared lock is refused (open)

- **Found** by a model that compared the manual with the last release's promises. One was that a slot which is always written under one lock is never refused.
- **Shows:** a `synchronized` service reads a synchronized list's `size` for a gauge. Another node adds an element. The service's own `add` then throws `BatchRefusedException`, though it does not rest on that size.
  With no unshared lock it is saved. Nothing is lost.
- **Cause:** the [check for lost updates under an unshared lock](../docs/lost-updates.md) knows what a thread has read, but not what the value went into. It tells only a size that is logged or compared from one that numbers the new element.
- **Test:** `NeedlessRefusalsIT.norIfOneIsHeld` is expected to fail.
- **Left to try:** following a value through the method that read it, to excuse more uses. A value that leaves the method, as a gauge's does, can come back into the write. Without the check, such services lose updates in silence.
