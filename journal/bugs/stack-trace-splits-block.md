# A stack trace on the console saved half a block (fixed)

- **Found** by an independent, model-run test of the core. A block debited, counted and called `printStackTrace`, and its node halted: 90 of 100 were left.
- **Cause:** an [addition waited](inner-write-splits-block.md) only past the printing methods that a shipped section can record.
- **Fix:** it waits past `printStackTrace` and `write` on the console too.
- **Test:** `DeferredAdditionsIT.norDoesAStackTrace`.
- **Cost:** none.
