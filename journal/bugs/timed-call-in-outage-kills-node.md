# A timed call that gave up in an outage took its node out of the heap (fixed)

- **Found** by a model acting as a tester of the core. It showed once on real processes, under server faults and random interrupts, and six runs of small scripts did not repeat it.
- **Showed:** a thread held a monitor with an unsaved write, and called a semaphore. Its next release threw `LinkageError`, and the node left the heap.
- **Cause:** the signal by which a timed call stops waiting was noted as a refusal that is unwinding the block. The release of the semaphore's own lock gave up too, so the note stayed, and the next release could not copy it.
- **Fix:** that signal is never a refusal.
- **Test:** `RuntimeTest.aTimedCallThatGivesUpTwiceLeavesItsBlockFitToSave` plays the two signals by hand, and ends in the same error without the fix. **Cost:** none.
