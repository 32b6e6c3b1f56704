# Two of the client's timers still run through a pause (open)

**Found** by the model that fixed [`stall-splits-block`](stall-splits-block.md), from reading alone. Neither has been shown on real processes.

- `DraftWaits.isPastBlock`, after 1 s: a woken reader's call can throw if the block that woke it is held up.
- `HeapLock.TURN_NANOS`, after 3 s: a try goes on without its turn, and can make another try fail.

**Fix.** Not tried. Both could use [the deadlock clock](../decisions/rule-deadlock-clock.md).

**Test.** None yet.
