# Deaths of nodes together with failovers stopped garbage collection (fixed, unless expired nodes also keep rejoining)

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** with a node dying every 8 s and the active changing every 15 s, nothing was freed, and a node that kept 50 KB was told to remove data.
- **Cause:** each death restarts the 30 s grace. A cycle is safe from the deaths of nodes that have reported in it, but each view began a new cycle, and no view lasted a grace.
- **Fix:** a cycle now logs its doubts first, and waits for the grace afterwards, in a step of its own. It saves that the doubts stand, with what is left of its wait. If they stand on every stripe, the next cycle resumes:
  it marks as usual, only clears doubts, and ignores the deaths of members, since none holds anything doubted. A node that rejoins may hold anything, so the doubts fall as it joins, and stand again once all stripes agree on the marks.
- **Test:** `GarbageTest.norDoFailoversAndDeathsTogether` and the two after it, and `StripeGarbageScenariosTest.garbageGoesThoughNodesKeepExpiringAndActivesKeepFailing`. With real processes, the store of the first case peaked at 62 of its 100 MB.
- **Cost:** a poll a second while a grace runs, two more fields in the grace's record and in a poll's answer, and two more steps. While doubts stand, an old moment that reaches one of them is lost, as it would be after the verdict.
- **Wrong guess:** ending all old moments when the doubts stand. On one stripe that failed a slow call which reached no garbage at all.
- **Left:** a node that rejoins between a failover and the resumed cycle makes the next one start afresh. If that keeps happening beside deaths, nothing is freed. `GarbageTest.norDoTheyIfANodeRejoinsAtEachFailover` is expected to fail. Resuming all the same, with a new grace only if that node expires unreported, is left to try.
- **Options not built:** freeing only what was made since the last death leaks whatever was alive at a death. Ignoring the grace when room is short breaks `intact`.
  Letting each stripe resume by itself is unsafe, since a node that only one stripe still counts may hold another's objects.
