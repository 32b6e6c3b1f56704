# `recover` accepted a survivor that had missed a stripe's addition and its removal (fixed)

- **Found by:** an independent, model-run test of the fix of [recover-mixed-survivors](recover-mixed-survivors.md).
- **Showed:** 15 of 60 roots from before that server went down read as new. Only a server's log warned of a lost move.
- **Cause:** its own list of stripes was compared only with the newest, and the two were alike.
- **Fix:** every list in between counts, and so does a rise in the most stripes that the heap has had.
- **Test:** `ServerDisksTest.aSurvivorThatMissedAStripesWholeLifeIsRefused`.

That fix missed a heap which was as large once before, after snapshots had replaced those lists.

- **Second fix:** every snapshot keeps the table of moves. `recover` refuses a survivor that lacks a move to its own stripe which another survivor has saved, if it has also missed enough editions of the list for a stripe to have come and gone. No format changes.
- **Not chosen:** the ids of removed stripes, which only snapshots of level 2 have. Refusing every lost move would leave a heap with no backup no way on after a plain `rebalance`. That loss is still accepted, and `recover` now names it beforehand.
- **Cost:** a survivor that lost a move and missed two changes of address is refused too.
- **Test:** `ServerDisksTest.aSurvivorThatLacksWhatCameFromAForgottenStripeIsRefused`, and the case of this name.
