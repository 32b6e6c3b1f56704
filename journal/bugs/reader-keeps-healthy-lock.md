# A block that only reads a stripe which goes down keeps its lock from other nodes (open)

- **Found** by a model acting as a tester of the core. The release has it too. It is a stall: nothing is lost or wrong.
- **Shows:** `synchronized (board) { board.posts + hits.get(); }`, with the board on stripe 0 and the counter on stripe 1, while an increment of the same node is unsaved. Stripe 1 goes down, and the reader times out. Another node's call on the board then times out too.
- **Cause:** the read shows the unsaved increment, so the board's lock takes that batch as a dependency, and may not leave the node until it is settled. The next holder must see all that the last one saw.
- **Test:** `SparedStripeScenariosTest`, expected to fail.
- **Tried, in f2c4705a, and undone:** a thread waited for another stripe's unsettled batches before it entered a nested lock, so the dependency never arose. The test then passed, and so did one with the locks the other way round.
  It still failed if the healthy lock was the inner one and was taken for reading, as by a map's look-up. Waiting there too would leave a hot section with one turn for each save.
  Even so, nested reads waited for a save with no fault, which broke five stories of `ReaderScenariosTest`, `FreeLockScenariosTest` and `PartScenariosTest`.
- **Tried, in 1cf1fd83, and undone:** a reader that fails takes back what it left to the lock. Of five stories, the two passed in which one reader had already waited out its 30 s. The lock still stalled until then, and for good behind a second reader.
  The reader has also seen the change, and may have passed it on. So the next holder could read an older state than it was told of, which is worse than a stall.
- **Narrowed:** a thread that holds another stripe's lock now waits outside such a lock once its stripe has fallen silent. It used to enter until the lease lapsed. That costs nothing without a fault. See `itDoesIfThatThreadCameAfterTheStripeFellSilent`.
- **Left to try:** a grant that carries the dependency to the next node, whose reads of the absent stripe then wait for that batch. That is a new protocol.
