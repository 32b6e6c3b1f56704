# Short calls lost their moments just after a move (open)

A cause with the same symptom is reproduced and fixed. The deck's record is gone, so nothing proves that it was the cause there, and the bug stays declared. No test is expected to fail for it.

- **Found by:** [a deck on four stripes](../measurements/promises-with-early-hand-offs.md). Two calls, on new threads of the node with a cache of 300 KB, read one busy cell of each stripe with no lock. They began 1.9 s and 0.6 s before a hand-over of 207 partitions, and threw "The moment that this call or rendering reads is lost" 2.5 s after it. That breaks `quiet`. Neither gave a wrong answer.
- **Cause:** the collector. A cycle waits 5 s before it ends the moments from before its start, unless the store has grown by half, or by 8 MiB if that is more. A cycle that replaced an unfinished one counted the growth since *that* one's start. A move gives up the running cycle and lets none run, so the next counted the moved objects, and all that was written meanwhile. It began as the source had erased its copy, and ended every older moment as soon as it had found garbage. The calls that the hand-over had stalled were the ones that had such moments. Any long run of abandoned cycles could do the same.
- **The doubt:** that takes 8 MiB of growth on some stripe. [A deck of seven moves](waiting-batch-stalls-node.md), after the fix, lost no moment, but its stores held only 3 or 4 MB. The broken deck had 32 faults, and the size of its stores is not recorded.
- **Wrong guesses:** the small check-ins, and a moment that opens between two tries at a move. These were only read, not tried. The target's past begins 5 s before the first try, and the node that was slow had answered the last try within a second. The first scenario passed, since it had no garbage, and such a cycle ends no moment.
- **Why the simulator missed it:** its checker excuses any lost moment once a cycle has condemned something.
- **Fix:** the wait counts only the growth since its own cycle began, against the store's size and room at that time. A store that is seven eighths full still does not wait. The collector's speed still follows the growth since the last finished cycle.
- **Not chosen:** always waiting 5 s. Under heavy churn a small store would then grow by all that 5 s write, in every cycle.
- **Cost:** after a move or an outage, garbage is freed up to 5 s later, or for as long as an old moment is read, within the same bounds on growth.
- **Tests:** `StripeGarbageScenariosTest.aShortCallKeepsItsMomentThoughAMoveHasMadeAStoreGrow`, which throws the same exception without the fix, and `CollectorPaceTest`.
