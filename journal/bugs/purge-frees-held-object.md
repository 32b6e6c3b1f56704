# On one stripe, a purge could free an object that a node held (fixed)

**Found** in the servers' logs, while `oneheap purge` ran beside load and crashes. No release had it.

- **Showed:** soon after a purge began, the active disconnected each node with "a report is out of place". Nothing was lost in that run. A scripted test then freed an unlinked map that a node held.
- **Cause:** a purge gives up the running cycle. A single stripe had never done that in mid-report, so it did not check which cycle a report's piece was for.
  A late piece was either out of place, or counted for the next cycle. If it was its report's last, that cycle took it for all that the node held.
- **Fix:** a piece for any other cycle is ignored, as it was on several stripes.
- **Test:** `GarbageTest.theEndOfAReportToACycleThatAPurgeGaveUpCountsForNothing`.
