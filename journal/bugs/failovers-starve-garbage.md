# Deaths of nodes together with failovers stopped garbage collection (fixed)

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** with a node dying every 8 s and the active changing every 15 s, nothing was freed, and a node that kept 50 KB was told to remove data.
- **Cause:** each death restarts the 30 s grace. A cycle is safe from the deaths of nodes that have reported in it, but each view began a new cycle, and no view lasted a grace.
- **Fix:** a cycle now logs its doubts first, and waits for the grace afterwards, in a step of its own. It saves that the doubts stand, with what is left of its wait. If they stand on every stripe, the next cycle resumes:
  it marks as usual, only clears doubts, and ignores the deaths of members, since none holds anything doubted. A node that rejoins may hold anything, so the doubts fall as it joins, and stand again once all stripes agree on the marks.
- **Test:** `GarbageTest.norDoFailoversAndDeathsTogether` and the two after it, and `StripeGarbageScenariosTest.garbageGoesThoughNodesKeepExpiringAndActivesKeepFailing`. With real processes, the store of the first case peaked at 62 of its 100 MB.
- **Cost:** a poll a second while a grace runs, two more fields in the grace's record and in a poll's answer, and two more steps. While doubts stand, an old moment that reaches one of them is lost, as it would be after the verdict.
- **Wrong guess:** ending all old moments when the doubts stand. On one stripe that failed a slow call which reached no garbage at all.
- **Second fix:** a node that rejoined between a failover and the resumed cycle made that cycle start afresh. If that kept happening beside deaths, nothing was freed. The view's first cycle now resumes all the same, and waits for moments as a new one does.
  The grace starts again only if a member that this view has served expires unreported. `GarbageTest.norDoTheyIfANodeRejoinsAtEachFailover` shows it.
- **Another wrong guess:** a new grace only if the rejoined node itself expires unreported. It may have passed a doubted object on to any member that is served beside it. `soHasAMemberThatIsServedBesideARejoinedNodeAndExpiresUnreported` guards that.
- **Options not built:** freeing only what was made since the last death leaks whatever was alive at a death. Ignoring the grace when room is short breaks `intact`.
  Letting each stripe resume by itself is unsafe, since a node that only one stripe still counts may hold another's objects.
