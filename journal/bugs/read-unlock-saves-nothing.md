# Leaving an inner read lock saved nothing

- **Found** by an independent, model-run test of the node. A buyer wrote under a read lock inside a monitor. The read lock's next writer, on another node, missed the write, and the buyer's death then lost it.
- **Cause:** only the release of a write lock published.
- **Fix:** leaving one of the program's read locks publishes too, if the thread wrote under it. Writers already wait for the batches that a reader depends on. The runtime's own read locks publish nothing, as before.
- **Test:** the case `verification/cases/fixed/read-unlock-saves-nothing`.
- **Cost:** such a release waits for a save, and splits its outer block as an inner write lock does.
- **Elsewhere:** `heap.atomically` and a shipped section left such a read lock before their batch was saved. Both now keep it, which `WritesUnderReadLocksIT` shows.
- **Left:** an atomic body that goes on to ask for the write lock first lets the read lock go, or two such bodies would deadlock. A writer that gets in between misses the body's writes.
  With two such bodies, Java has each see the other's write under the write lock, and atomicity forbids both. Only refusing one would be right, and that is not built.
