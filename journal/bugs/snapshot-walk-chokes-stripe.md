# A snapshot's walk over a purged map slowed every node (fixed)

**Found** by an independent, model-run test of the servers.

**Showed:** a snapshot walked a concurrent map whose 200,000 entries had since been removed. That took 36 s in place of 2, and another node's saves fell from 1,330 a second to 35.

**Cause:** for each page, the active read every change to the map since the moment, and sorted the removed buckets.

**Fix:** `RecentWalks` keeps that sum for each map and stamp, and a page adds only the changes since the last.
Where the ring no longer reaches back, `OpenSnapshots` read the changed buckets of all maps for each page and each size. It now has them by map.

**Test:** `MomentsTest.aPageDoesNotReadEveryChangeSinceItsMoment`, for both ways.

**Cost:** up to 32 MB of the active's Java heap, or a thirty-second of a small one. Walks that together need more push each other out, and then pay as before.
