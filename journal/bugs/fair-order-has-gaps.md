# A fair queue was fair on one node only

- **Found** by an independent, model-run reading of the manual. A taker on one node passed those that had waited longer on another.
- **Cause:** a fair `ArrayBlockingQueue` ordered its waiters by a lock of their own node.
- **Fix:** each end has the line that fair locks and semaphores use. A call that finds no line, and need not wait, takes no place in it.
- **Tests:** `FairnessAndClocksIT.aFairQueueServesThePuttersOfAllNodesInOneOrder` and `andItsTakers`.
- **Cost:** each wait at a fair queue saves two batches. A section with such a call does not ship. Nodes of release 0.1 pass the line.
- **A mistake on the way,** found by an independent, model-run test of this fix as `full-store-stops-fair-takers`: a full store refused the takers that would have freed it.
  They now wait unlisted there, and so in any order. `FullStoreIT.aFairQueuesTakersGoOnInAFullStore` shows that.
- **A reader passed a writer** that a paused node held up, since the reader's node had all the grants that it needed. A fair writer now asks for the line's grant first. See `aReaderWithAGrantPassesNoWriterThatAPausedNodeHoldsUp`.
- **Tried, in e874c5dd, and undone:** a thread that finds permits or elements free confirms its turn as at a fair lock, and any that overlap it join the line. The order was then exact behind a paused node.
  But eight threads on two nodes, with 100 permits, fell from 191, 315 and 311 rounds a second to 64, 94 and 90, on a loaded machine. And a line then forms while permits are free, at which a short `tryAcquire` would say no.
  Joining the line only after being held up for 0.25 s did not keep the order. `soDoTakersThatFindElementsFree` is expected to fail.
- **Not changed:** the order is open among threads whose places are not yet saved. In the JDK it is also open until a thread has queued, though for far less time.
  A thread that another stripe's outage stalls gives its place up, or it would hold up calls that need only healthy stripes.
