# Reading a stored constant deadlocked with its class's initializer (fixed in part)

- **Found** by a model acting as a tester of other fixes. The fix for [`static-constant-loses-identity`](bug-static-constant-loses-identity.md) caused it.
- **Showed:** one thread began an initializer that takes a shared lock. Another held that lock and read a field that holds the class's constant, and both hung. An initializer that wrote failed for good if the first read was in a snapshot. 61f5d626 runs both programs.
- **Cause:** the read waited for the class, or ran its initializer as part of the reader's work.
- **Fix:** `ConstantFields` knows which thread is in each initializer.
  - A reader takes the constant as soon as that thread has made it, and does not wait for the class.
  - If the initializer waits for 5 s before making it, the read throws, and works once the initializer has gone on.
  - An initializer that a read starts runs outside the reader's snapshot, or on another thread if the reader holds only read locks.
- **Test:** `ConstantInitializersIT.aReadDoesNotWaitForAnInitializerThatHasMadeTheConstant` and the three after it.
- **Cost:** an entry in a map while an initializer runs. A read also throws if the initializer only sleeps for those 5 s.

## What is left

A reader that holds a write lock still runs the initializer itself, under that lock.

- If that takes a second lock, it can deadlock with a thread that takes the two in the other order. The open case of this name shows it.
- Another thread can begin the initializer just after the reader has looked. Of 300 reads that were timed to within 3 ms of such a start, 18 hung; within 20 ms, one did.
- In a snapshot inside a locked block, an initializer that writes still fails.

Always running it on another thread would end these, and was not built. It would hang a plainer program on every run: `synchronized (orders) { orders.source == Importer.SOURCE }` waits for the class, whose initializer waits for the lock.

The fix does not reach a constant that is an instance of the class that declares it. Making its stored copy initializes that class, as making any instance does, and did in 61f5d626. `norIsThatOfTheConstantsOwnClass` is expected to fail.

**Left to try:** sending the making of each class's first instance through the same wait. For the rest, only a read that runs no initializer. See [`constant-runs-initializer-on-reader`](bug-constant-runs-initializer-on-reader.md).
