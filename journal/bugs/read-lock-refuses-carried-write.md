# Under a read lock, a section was refused over a write that its own call carried (fixed)

- **Found** by a model acting as a tester. It was what was left of `read-lock-refuses-own-shipped-write`, and the last release does not have it.
- **Showed:** under an outer read lock, a thread adds to its list and then runs a section on a second hot lock. Its next shipped addition threw `LaterBatchRefusedException`: 96 of 100 times.
- **Cause:** the first addition travels as a draft with that call, and is saved under its lock. `OwnChanges` knew only the locks of the calls that had read the list.
- **Fix:** the call's lock is noted for each object that its receipt lists as written.
- **Test:** the case `fixed/read-lock-refuses-carried-write`.
- **Cost:** one more lock can pass an earlier change off as the section's own, as [the Javadoc](../../client/node/src/main/java/io/oneheap/node/engine/conflicts/package-info.java) describes.
