# Nodes that only read one large object stopped the stripe (fixed)

- **Found** by a model while fixing or testing other bugs.
- **Showed:** 14 nodes read one array of 24 MB at once. An active with `-Xmx256m` ran out of Java heap, and then its successor did.
- **Cause:** queued bytes were bounded for each node only, at 4 MB and one more object.
- **Fix:** `Outboxes` counts what waits for all nodes. Past a budget, a large copy is set aside, as one of an undecided object is, and other answers pass it. Each node's own room shrinks too.
- **Test:** `JavaHeapTest.manyReadersOfALargeObjectGetItInTurnAndSmallCopiesPass`.
- **Cost:** nodes on slow links that have filled the budget hold up other nodes' copies of the largest objects meanwhile.
- **Not chosen:** holding every answer at the budget, which would let a few slow nodes stall all.
