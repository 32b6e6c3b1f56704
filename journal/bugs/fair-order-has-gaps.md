# A fair queue was fair on one node only

- **Found** by an independent, model-run reading of the manual. A taker on one node passed those that had waited longer on another.
- **Cause:** a fair `ArrayBlockingQueue` ordered its waiters by a lock of their own node.
- **Fix:** each end has the line that fair locks and semaphores use. A call that finds no line, and need not wait, takes no place in it.
- **Tests:** `FairnessAndClocksIT.aFairQueueServesThePuttersOfAllNodesInOneOrder` and `andItsTakers`.
- **Cost:** each wait at a fair queue saves two batches, and a full store refuses it. A section with such a call does not ship. Nodes of release 0.1 pass the line.
- **Not changed:** the order is open among threads whose places are not yet saved. In the JDK it is also open until a thread has queued, though for far less time.
  A thread that another stripe's outage stalls gives its place up, or it would hold up calls that need only healthy stripes.
