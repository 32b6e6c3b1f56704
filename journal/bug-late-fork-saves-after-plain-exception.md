# A task saves after its block has said that nothing is saved (open; a fix is left to try)

- **Found** by a model that was trying to break the fix of `plain-exception-hides-saved-part`.
- **Shows:** one fork of a parallel stream fails while another is still at work. The stream throws at once, a plain exception leaves the block, and the other fork then saves its debit. A program that repeats the block debits twice.
- **Cause:** the class is chosen as the block ends, by what is saved by then. A task that outlasts its block is on its own, as in one JVM.
- **Not chosen:** counting every block that had a task as partly saved. A block that only reads through a parallel stream could then never be repeated.
- **Left to try:** counting the tasks that have been handed over and have not ended, or failing those of a block that has failed.
- **Test:** `RethrownRefusalsIT.aTaskThatIsStillRunningCountsToo` is expected to fail.
