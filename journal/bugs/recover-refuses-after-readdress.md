# `recover` takes two changes of address for a removal (fixed)

- **Found** by an independent, model-run test of the operator's tools, in the second fix of [recover-misses-added-and-removed](recover-misses-added-and-removed.md), which caused it.
- **Showed:** a survivor that had missed two `stripes readdress` and a move to its stripe was refused, with nothing changed.
- **Cause:** any two further editions of the list count as a stripe that came and went.
- **Fix:** that guess is deleted. Since [recover-loses-moved-data](recover-loses-moved-data.md), every survivor that lacks moved partitions is refused, whatever stripe they came from, until the operator accepts their loss.
- **Not chosen:** a count of removals in the list, which changes a format to tell apart two cases that need the same answer.
- **Test:** `ServerDisksTest.soIsOneThatAlsoMissedTwoChangesOfAddress`.
