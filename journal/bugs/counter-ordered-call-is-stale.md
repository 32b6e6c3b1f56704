# A call that a counter orders after a block can miss it (open)

- **Found** by a model-run reading of the limits in the manual and the journal.
- **Shows:** a block debits A, adds to an unshared counter, and credits B. A thread reads the counter, and makes a call that reads B before the credit, and then A. It gets the old A.
- **Why no answer is right by then:** Java forbids the old A. The new A beside the old B is part of a batch, which `whole` forbids.
- **What is left is a choice.** The call could throw there, or wait for the block before its first read. Every request passes the same counters, so the first fails ordinary getters, and the second puts each behind every slow block.
  See [the rule](../decisions/rule-only-tasks-see-drafts.md).
- **Test,** expected to fail: `ChanceMeetingsIT.aCallThatACounterHasOrderedSeesTheBlock`.
