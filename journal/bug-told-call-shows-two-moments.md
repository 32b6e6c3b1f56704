# A call that waited for a block showed part of its batch (fixed, within limits)

Found while fixing [pool-shows-half-block](bug-pool-shows-half-block.md). It came with the fix of [handover-inside-lock](bug-handover-inside-lock.md), and the last release has it only for monitors and queues.

- **Showed:** a transfer debits, takes a number from an unshared counter, and credits. An auditor takes a number too, and calls a getter for `to + from`. It read the credit's old value, waited for the debit, and returned a total that was never saved: 1,198 of 1,959 times, against none in the last release.
- **Cause:** Java orders the debit before the auditor's read, so the call left its moment there.
- **Fix:** a thread that has heard of unsaved writes notes the slots that its call reads. If the block then saves a change to one, the two were racing, and the call stays in its moment. Now none of 1,500 totals is wrong.
- **Not chosen:** going by objects, which gives an old value to a worker that reads one field while the block writes another; and waiting at the call's first read, which runs a node's requests one after another.
- **Cost:** such a call takes the node's mutex for each read. A call that races in this way misses a write that one JVM would show it. A task by chance waits for its parent's unsaved batches before a call's first read.
- **Test:** `OrderingsIT.aCallThatHasReadWhatTheBlockWritesNextSeesNoneOfTheBatch`, and `ChanceMeetingsIT`.
- **Still open:** the check ends after 10,000 reads, and is off in an executor's task of another block, or under a lock that was taken behind an unsaved batch. `ChanceMeetingsIT.aLongCallIsWholeToo` is expected to fail.
- **Left to try:** noting slots with no mutex, which would lift the limit; and taking only the one batch out of what a moment has inherited.
