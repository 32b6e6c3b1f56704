# A live page on an unlocked path stayed wrong

**Found by** an independent, model-run test of the connectors.

**How it showed.** A seat was sold between a request's arrival and its `heap.watch`. The page never showed that.

**The cause.** The page read its snapshot, and the watch began at the present.

**The fix.** A watch that begins in a snapshot gets one call as that ends. A call at once would not do, since the page's own older view could be sent after it.

**The cost.** One call for each such watch.

**The test.** `WatchIT.aWatchThatBeginsInASnapshotIsCalledOnceThatHasEnded`. The case passed, and was deleted.
