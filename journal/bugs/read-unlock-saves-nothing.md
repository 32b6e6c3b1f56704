# Leaving an inner read lock saved nothing

- **Found** by an independent, model-run test of the node. A buyer wrote under a read lock inside a monitor. The read lock's next writer, on another node, missed the write, and the buyer's death then lost it.
- **Cause:** only the release of a write lock published.
- **Fix:** leaving one of the program's read locks publishes too, if the thread wrote under it. Writers already wait for the batches that a reader depends on. The runtime's own read locks publish nothing, as before.
- **Test:** the case `verification/cases/fixed/read-unlock-saves-nothing`.
- **Cost:** such a release waits for a save, and splits its outer block as an inner write lock does.
- **Elsewhere:** `heap.atomically` and a shipped section left such a read lock before their batch was saved. Both now keep it, which `WritesUnderReadLocksIT` shows.
- **The last gap:** an atomic body that went on to ask for the write lock first let the read lock go, and a writer in between missed its writes. It now trades the read lock for the writers' gate, with no gap.
  A waiting writer that has the gate looks every 20 ms whether a body wants it, and gives way. `WritesUnderReadLocksIT.aWriterThatWasWaitingThenSeesThePayment` shows that.
- **Refused:** with two such bodies, Java has each see the other's write under the write lock, and atomicity forbids both. So one throws after 5 s, and saves nothing.
  So does a body behind a call of `atomically` that lists the lock, or behind a writer of release 0.1, since neither gives way.
- **Not chosen:** refusing whenever a writer waits, which would fail right programs under load.
