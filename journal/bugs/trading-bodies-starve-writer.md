# Bodies that traded a read lock starved a writer

- **Found** by an independent, model-run test of the fix of `read-unlock-saves-nothing`, which caused it.
- **Showed:** one `lock` took 15 s, while 695 bodies on another node passed it.
- **Cause:** a writer that gave way lost its place, and the next body had the read lock before it was back.
- **Fix:** such a writer holds one more lock until it is served, and a body waits for that before it reads.
- **Cost:** a body's read lock takes one more grant, which stays on its node.
- **Test:** `WritesUnderReadLocksIT.aWriterGivesWayToFewBodies`.
