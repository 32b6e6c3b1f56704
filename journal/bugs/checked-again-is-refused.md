# A body that looked first and read again under a lock was refused (fixed)

- **Found** by an independent, model-run test of the fix for [atomic-body-drops-read-lock](atomic-body-drops-read-lock.md), on real processes.
- **Showed:** `putIfAbsent(k, 0)`, and then `put(k, get(k) + 1)` under the lock that all writers take, threw in 67 of 300 bodies. On 0.3.0 none did. A task that tested a volatile count before it took the lock ran twice.
- **Cause:** only a body's first read of a place counted, though this program writes what it has read under the lock.
- **Fix:** a read that gives the value, under a shared lock that the body has taken since its last read there, counts instead. It does so only while the program is inside that lock. A `containsKey`, a synchronized getter and a failed `compareAndSet` excuse nothing.
- **Test:** `BodyOverwritesIT.aBodyMayLookFirstAndReadAgainUnderALock`, and four more kinds of write that must still be refused.
- **Cost:** about 50 bytes for each place that a body has read. A body that gets the value again inside a further lock, and there writes one that rests on its earlier read, is no longer refused: it loses the update, as in one JVM. A shipped body still goes back to its caller. [Skip lists](skip-list-refuses-second-look.md) came later.
