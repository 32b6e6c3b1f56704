# A call that waits for a block shows old and then new values

Ended by [one rule](../decisions/rule-only-tasks-see-drafts.md). This page tells of the fixes before it.

Found while fixing [pool-shows-half-block](pool-shows-half-block.md). It came with the fix of [handover-inside-lock](handover-inside-lock.md), and the last release has it only for monitors and queues.

- **Shows:** a transfer debits, takes a number from an unshared counter, and credits. An auditor takes a number too, and calls a getter for `to + from`. It reads the credit's old value, waits for the debit, and returns a total that was never saved, as one JVM would: 1,198 of 1,959 times, against none in the last release.
- **Cause:** Java orders the debit before the auditor's read, so the call leaves its moment there.
- **Built and undone,** as 91135f91: a call that had read a slot which the block then wrote stayed in its moment. None of 1,500 totals was wrong. But a model acting as a tester showed two things that are worse:
  - A queue's worker that first read a counter for a log line missed the order that the block had stored before it queued the job, in 20 of 20 runs. No JVM allows that, and the last release ran it rightly.
  - Beside a long block, a call over 3,000 other objects took 105 ms for 74 us.
- **Left to try:** nothing. The worker and the auditor make the same reads after the same signal. One needs the new moment and the other the old, and an exception would stop the worker.
- **Test:** `ChanceMeetingsIT.soIsACall` is expected to fail.
