# A `remove` before the `put` hides a lost update (fixed)

- **Found** by an independent, model-run test of the fix for [atomic-body-drops-read-lock](atomic-body-drops-read-lock.md), on real processes.
- **Showed:** a body got 0, another thread put 10, and the body removed the key and put 1. That was saved. So was a `getAndSet`, a `compute` or a `replaceAll` that ignored the old value, and a write after reading a clone's volatile field.
- **Cause:** a place that the body has changed is not checked again, since `put(k, remove(k) + 1)` is right. A clone's reads are not noted.
- **Fix:** only a change that gives the program the value ends the check. After a `clear`, or a removal whose result is unused, any store there is refused. An unused `getAndSet`, and a lambda that ignores the old value, are judged as a `put`. A clone's volatile fields count as read, and so does what the body's tasks read.
- **Test:** fifteen more kinds of write in `BodyOverwritesIT`.
- **Cost:** outside a body, a read of a concurrent collection, an atomic or a volatile field tests one more list for being empty. A body is also refused for the read of a task that it never waited for.
- **Left:** in `heap.cache` a `remove` still ends the check, since an entry may vanish there at any time.
