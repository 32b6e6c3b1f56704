# A hand-written limiter shows half of a block (open)

Found while fixing [snapshot-shows-half-after-semaphore](bug-snapshot-shows-half-after-semaphore.md). The last release has it too, for monitors and queues.

- **Shows:** a block gives a permit back to the application's own limiter, which calls `notify`. The next thread to enter that monitor becomes the block's task, and reads its drafts.
  So does one that takes an item which the block has added to a pool's queue without taking it from there, or a permit that it has added to an empty semaphore, or that joins a cached future which the block has completed. A model acting as a tester showed the pool and the future.
- **Why it stays:** a hand-written queue of work does just the same, and there the block may be waiting for the reader. `QueuedWorkIT` requires the draft for it, as the last release gave. Waiting for the save would give that worker an old value.
  Earlier visits to the monitor do not tell the two apart, since a producer may ask for the queue's size. Nothing was built.
- **Test:** `OrderingsIT.norDoesOneThatSharesAHandWrittenLimiter` and the two tests after it are expected to fail.
