# A limiter, a pool or a cached future showed half of a block

Ended by [one rule](../decisions/rule-only-tasks-see-drafts.md). This page tells of the fixes before it.

Found while fixing [snapshot-shows-half-after-semaphore](snapshot-shows-half-after-semaphore.md). A model acting as a tester showed the pool and the future.
The last release has it for monitors and queues.

- **Showed:** a transfer used a hand-written limiter between its debit and its credit, and an audit that used it too read a total of 70. So did one that took a buffer which the block had added to a pool, or that joined a future which the block had completed.
- **Cause:** each looks like a queue of work, so the reader became the block's task and read its drafts.
- **Fix:** such a task now waits for the block's end before it reads what the block has written. That is always right, unless the block is waiting for it. So the task watches the block's thread, and reads the drafts if that waits for a thread, polls or wants a lock, and after 2 s at the latest.
- **Wrong guess:** stricter rules for latches and futures, through which the last release showed no draft. Only the application's own waits and known locks counted, and the reader threw after 10 s. A model acting as a tester of the core showed right programs that stalled and threw: a join inside `forEach`, a pipe, and a lock of the JDK's (`for-each-join-stalls-worker`, `told-worker-throws-under-jdk-lock`). That was the commit "Have a task that may have met its parent by chance wait for the parent's writes".
- **Measured:** two threads transferred through a limiter for 3 s, beside three auditors. Of about 1,700 totals, 309 were wrong before and none after; of 1,400 snapshots, 18 and none. A block that waits 1.5 s for the JDK's HTTP client shows nothing.
- **Cost:** such a read stalls for the rest of the block, and looks at that thread's stack about 25 times at most. A block that polls for its worker's answer lost up to 15 ms. One that waits for it through a socket loses 2 s.
- **Test:** `ChanceMeetingsIT`.
- **Still open:** a block that waits for any thread, or polls, shows its drafts. So does one that lasts over 2 s. After a latch, a future or an empty semaphore, the last release showed the saved value there. The three expected failures of this name in `OrderingsIT` show the first.
- **Left to try:** nothing. Those tests are, step for step, the programs of `QueuedWorkIT` and `SignalsIT`, which need the draft, and the JDK does not record which thread will end a wait. An exception there would stop every block that queues a job and awaits it.
