# rolled-back-under-node

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

- **Showed:** all three directories were put back to a copy under a running node. The stripe rejected that node, but let it in once other nodes had raised the stamp. Its block of ids had been given out again, so its next object was lost in silence.
- **Cause:** the check-in compared stamps only, and a rolled-back stripe reuses stamps.
- **Fix:** eras follow the calendar, so they are not reused. The stripe tells each node its era, and keeps the last stamp of each of its latest 4,096 eras. A check-in whose era is unknown, or was cut short, is rejected for good. That also catches a node that was away during the rollback, and a copy of running servers' disks.
  A node with no active for 3 s also forgets the highest view that it has heard of, since views fall when the right data is put back.
- **Test:** `RollbackIT`.
- **Cost:** one message and two numbers in the check-in; a list at the end of a snapshot's first chunk.
- **Not chosen:** a flag on the node after a rejection. It misses a node that first checks in after the stamps have passed its own, and keeps it out after the right data is put back. A create whose id exists is still skipped, since batches that share a new object rely on that; no admitted node can now hold a reused id.
- **A calendar that is behind** the last era makes a lost era's number come again. So an era's name also has the millisecond at which it was opened. `SavedStateTest.anOldCopyThatCountsToTheEraWhichANodeSawDoesNotIncludeIt` shows that.
