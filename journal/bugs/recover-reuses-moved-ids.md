# A recovery that lost a counter gave out ids again (fixed)

- **Found** by a model as a lead, and shown on real processes by an independent, model-run test.
- **Showed:** after a second recovery, with `--accept-lost-partitions`, new objects turned into old ones in partitions that had lost nothing.
- **Cause:** the lost partition had a counter for ids. It began again, and skipped to just where the first recovery had put it. A survivor that had missed an added stripe's moves could keep that stripe's counter unskipped too.
- **Fix:** if any survivor has missed a move, `recover` finds the highest id of each counter that any survivor stores or refers to. It logs the counters beyond those, and the missed moves, with records that every release reads. It refuses the loss of the type table, whose numbers would be reused in the same way, and without which nothing can be read.
- **Not chosen:** an era in the ids, which changes a format and does nothing for a heap that was recovered before. Starting at a random place, which only makes a collision unlikely. Refusing, which leaves a heap with no backup no way on.
- **Cost:** such a recovery loads every stripe once.
- **Test:** `ServerDisksTest.aSurvivorThatMissedAMoveGivesOutNoIdThatAnotherHas` and `theLossOfTheTypeTableCannotBeAccepted`.
