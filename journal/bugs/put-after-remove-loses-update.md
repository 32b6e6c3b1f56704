# A `remove` before the `put` hides a lost update (open)

- **Found** by an independent, model-run test of the fix for [atomic-body-drops-read-lock](atomic-body-drops-read-lock.md), on real processes.
- **Showed:** a body got 0, another thread put 10, and the body removed the key and put 1. That was saved. So was a `getAndSet`, a `compute` or a `replaceAll` that ignored the old value, and a write after reading a clone's volatile field.
- **Cause:** a place that the body has changed is not checked again, since `put(k, remove(k) + 1)` is right. A clone's reads are not noted.
- **Not fixed:** the agent knows whether a call's result is unused, so such a `remove` could leave the check in force. That was not tried.
- **Test:** the slow case of this name.
