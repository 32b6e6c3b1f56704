# A kept first directory passed at the first start after an upgrade (fixed)

- **Found** by a model acting as a tester of the operator's tools.
- **Showed:** a heap of format 3 was upgraded with one stripe on a kept copy of its first directory. It served, 305 of 400 entries read as absent, and 109 were freed for good.
- **Cause:** format 3 does not say which stripes were in use, so the sound stripe named only itself.
- **Fix:** a node joins every stripe. So a join or a roster of an earlier format counts as a use of them all.
- **Test:** `SavedStateTest.aNodeOfFormat3IsTakenToHaveUsedEveryStripe`.
- **Wrong guess:** that a node does join every stripe. A second model restored a heap, let one node reach only one stripe, and upgraded: the other was refused, and so was the backup (`upgrade-refuses-unjoined-stripe`). The guess now counts only against a stripe with no objects, and never against a backup. `StripesInUseTest` shows the first of those.
- **Cost:** an empty stripe that was down for as long as any node of the old release ran looks the same, and is refused too. `recover` starts it, and loses nothing if the servers had stopped in step.
