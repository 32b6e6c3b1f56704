# A follower that is killed in a large move does not start again (open)

- **Found** by an independent, model-run test of the operator's tools, in the fix of [move-stops-follower](move-stops-follower.md).
- **Showed:** with `--max-size` of four backups, it was killed late in a slow move, and then asked for 1% more room. That was in two runs of two, and in none of four faster ones. The archive stayed sound.
- **Cause,** by reading: `ArchiveWriter.open` sizes the heap by snapshots that hold the moving data twice.
- **Fix** and **test:** none yet.
