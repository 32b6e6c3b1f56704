# A collected array could be stored again

- **Found** by an independent, model-run test of the core. On two stripes, a node that had been paused for 50 s stored arrays, atomics and dates that had been collected meanwhile. The puts returned, and no node could read them.
- **Cause:** only the object's handle knew that it was collected. An instance of a JDK class outlived its evicted handle, and got a new one that did not know.
- **Fix:** such a handle lasts as long as its instance.
- **Test:** `HandlesTest.anInstanceOfAFreedObjectStaysKnownAsSuchAfterItsEviction`.
- **Cost:** a weak reference for each such object.
