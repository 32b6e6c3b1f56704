# A call that a counter orders after a block can miss it (open)

- **Found** by a model-run reading of the limits in the manual and the journal.
- **Shows:** a block debits A, adds to an unshared counter, and credits B. A thread reads the counter, and makes a call that reads B before the credit, and then A. It gets the old A.
- **Why no answer is right by then:** Java forbids the old A. The new A beside the old B is part of a batch, which `whole` forbids.
- **What is left is a choice.** The call could throw there, or wait for the block before its first read. Every request passes the same counters, so the first fails ordinary getters, and the second puts each behind every slow block.
  See [the rule](../decisions/rule-only-tasks-see-drafts.md).
- **Test,** expected to fail: `ChanceMeetingsIT.aCallThatACounterHasOrderedSeesTheBlock`.

## Both were tried, and removed

Four threads transferred between accounts, and counted a request inside each block. Two others counted and summed the accounts, and two counted and read an unrelated object.
Each figure is from one run of 8 s on busy cores, with blocks of 5 ms and then of 200 ms. No sum showed part of a block.

| | Sums that returned | Sums that threw | Unrelated reads |
|---|---|---|---|
| As it is | 1,197 and 818 | 0 and 0 | 4,112 and 12,673 |
| Throw, 169431b6 | 551 and 906 | 954 and 115 | 5,041 and 12,943 |
| Wait first too, d605c577 | 730 and 809 | 0 and 0 | 1,554 and 892 |

The test's block awaits its reader, so a wait can only end in the throw there.
