# A failed `drainTo` left elements in both places (fixed)

- **Found** by an independent, model-run test of the shared collections.
- **Showed:** a node was paused past its lease in a drain, and the manual's retry loop got 300,192 of 300,000 jobs.
- **Cause:** an unshared target gets each element before its removal is saved.
- **Fix:** if that batch is dropped, a plain list or deque gives them back. With any other target, the caller gets `PartlySavedException`.
- **Test:** `FailedDrainsIT`.
- **Cost:** none.
