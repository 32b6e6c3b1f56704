# A block that only reads a stripe which goes down keeps its lock from other nodes (open)

- **Found** by a model acting as a tester of the core. The release has it too. It is a stall: nothing is lost or wrong.
- **Shows:** `synchronized (board) { board.posts + hits.get(); }`, with the board on stripe 0 and the counter on stripe 1, while an increment of the same node is unsaved. Stripe 1 goes down, and the reader times out. Another node's call on the board then times out too.
- **Cause:** the read shows the unsaved increment, so the board's lock takes that batch as a dependency, and may not leave the node until it is settled. The next holder must see all that the last one saw.
- **Test:** `SparedStripeScenariosTest`, expected to fail.
- **No fix was built.** The dependency could go once every holder that brought it has failed. But such a holder may have passed on what it read, and a mistake there turns a stall into a stale read.
