# Two of the client's timers ran through a pause

- **Found by:** the model that fixed [`stall-splits-block`](stall-splits-block.md), from reading.
- **Showed:** while a block waited for a silent node, a call that it had woken began after 1 s, and then threw. A try of a write lock went without its turn after 3 s, and could then fail another.
- **Cause:** both timers counted elapsed time.
- **Fix:** the woken call's second counts only while the block runs, or has waited 2 s by [the deadlock clock](../decisions/rule-deadlock-clock.md). It waits for the block's save with no timer. A try goes without its turn only if one thread keeps that. One with a time limit returns false after 10 s, as at a silent lock.
- **Cost:** such a call waits out an outage that holds up its block. A try of a write lock waits out the lease of a dead node that tried last.
- **Test:** `PatienceIT.soDoAWokenCall_andATryWhoseTurnIsOnThatNode`.
