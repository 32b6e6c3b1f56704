# `recover` accepted a survivor that had missed a stripe's addition and its removal (fixed)

- **Found by:** an independent, model-run test of the fix of [recover-mixed-survivors](recover-mixed-survivors.md).
- **Showed:** 15 of 60 roots from before that server went down read as new. Only a server's log warned of a lost move.
- **Cause:** its own list of stripes was compared only with the newest, and the two were alike.
- **Fix:** every list in between counts, and so does a rise in the most stripes that the heap has had.
- **Test:** `ServerDisksTest.aSurvivorThatMissedAStripesWholeLifeIsRefused`.
- **Left:** nothing tells of that stripe if the heap was as large once before, and snapshots have replaced those lists. It is then like any lost move, which `recover` accepts with that warning.
