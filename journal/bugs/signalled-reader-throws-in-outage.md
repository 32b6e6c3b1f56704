# A signalled reader blamed the program for an outage

- **Found** by the check of the promises (`truthful`): d1748479, 4 stripes, seed 862911531, fault `crossed-cuts`.
- **Showed:** a reader threw `UnshareableException` after 5.2 s. The block that had signalled it held a lock on stripe 2, and was stalled on an object of stripe 3.
- **Cause:** `DraftWaits` held its 5 s clock back only while a stripe of the block's locks was out.
- **Fix:** it does so while any stripe is out. `Stalls` counts any stripe's outage towards the reader's time limit, so the wait stays bounded by that.
- **Not chosen:** asking whether the block's own thread is stalled. It may be joining a task that is, or waiting for an unshared lock whose holder is.
- **Cost:** if a block does wait for its reader while an unrelated stripe is out, the reader throws only at the time limit, or 5 s after the outage. A deadlock over locks is still found at once.
- **Test:** `DraftWaitScenariosTest.norDoesOneOfAStripeWhereTheBlockHasNoLock`.
