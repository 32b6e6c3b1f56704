# A block that only reads a stripe which goes down keeps its lock from other nodes (partly open)

- **Found** by a model acting as a tester of the core. The release has it too. It is a stall: nothing is lost or wrong.
- **Shows:** `synchronized (board) { board.posts + hits.get(); }`, with the board on stripe 0 and the counter on stripe 1, while an increment of the same node is unsaved. Stripe 1 goes down, and the reader times out. Another node's call on the board then times out too.
- **Cause:** the read shows the unsaved increment, so the board's lock takes that batch as a dependency, and may not leave the node until it is settled. The next holder must see all that the last one saw.
- **Options:** the dependency could go once every holder that brought it has failed. But each later thread of the node inherits it, and waits as long, and a holder may have passed on what it read. That was not built.
- **Fix:** the dependency does not arise (`NestedLocks`). A thread that holds a lock of another stripe enters a lock only once that has no unsettled batch. It also waits for its own batches on other stripes before it takes a write lock.
- **Cost:** on several stripes only. A nested read of something that its node has just changed on another stripe now waits for that save inside the outer lock, where it used to wait after leaving it. The inner lock admits nobody meanwhile.
  So a busy lock whose sections only read a busy counter of another stripe passes one section for each save, as it always did if they wrote.
- **Still open:** a healthy stripe's lock that is taken only for reading, as by a map's look-up, inside a lock of the absent stripe that has an unsaved batch. Writers then wait for it. Waiting there too would leave every hot section that looks something up with one turn for each save.
- **Tests:** `SparedStripeScenariosTest.aLockPassesOnOnceAThreadThatOnlyReadTheAbsentStripeUnderItHasFailed` and the next. `evenIfItTookThatOnlyForReading` is expected to fail.
