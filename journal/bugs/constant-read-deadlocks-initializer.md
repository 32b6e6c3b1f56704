# Reading a stored constant deadlocked with its class's initializer

- **Found** by a model acting as a tester of other fixes. The fix for [`static-constant-loses-identity`](static-constant-loses-identity.md) caused it.
- **Showed:** one thread began an initializer that takes a shared lock. Another held that lock and read a field that holds the class's constant, and both hung. An initializer that wrote failed for good if the first read was in a snapshot. 61f5d626 runs both programs.
- **Cause:** the read waited for the class, or ran its initializer as part of the reader's work.
- **Fix:** `InitializerEffects` knows which thread is in each initializer.
  - A reader takes the constant as soon as that thread has made it, and does not wait for the class.
  - If the initializer waits for 5 s before making it, the read throws, and works once the initializer has gone on.
  - An initializer that a read starts runs outside the reader's snapshot, or on another thread if the reader holds only read locks.
- **Test:** `ConstantInitializersIT.aReadDoesNotWaitForAnInitializerThatHasMadeTheConstant` and the three after it.
- **Cost:** an entry in a map while an initializer runs. A read also throws if the initializer only sleeps for those 5 s.

## Refusing the store

That left `constant-read-deadlocks-initializer` open. A reader that holds a write lock runs the initializer itself, under that lock.

- If that took a second lock, it could deadlock with a thread that took the two in the other order.
- Another thread could begin the initializer just after the reader had looked. Of 300 reads that were timed to within 3 ms of such a start, 18 hung; within 20 ms, one did.
- In a snapshot inside a locked block, an initializer that wrote failed.

| Option | Verdict |
|---|---|
| Always run it on another thread | It hangs a plainer program on every run: `synchronized (orders) { orders.source == Importer.SOURCE }` waits for the class, whose initializer waits for the lock |
| Run no initializer | It [stored keys twice](early-read-doubles-constant-key.md) |
| Time out the initializer's lock | The reader loses the class until a restart, and only on an unlucky run |
| Refuse the store (chosen) | The writer has run the initializer, so it knows what that does. It fails on the first run, before any node can read the constant |

A thread counts its requests for locks and its writes, at the cost of one addition. `InitializerEffects` compares the counts at an initializer's start and end.
Naming a root and the reads of concurrent maps and atomics do not count, since most programs' initializers do those.
An initializer that ran earlier on the writer may run inside this one on a reader. So the superclasses count too, and the classes that the initializer's code names.

Making a class's first instance also runs its initializer outside the reader's snapshot. That covers a constant of its own class.

`aConstantIsRefusedIfItsInitializerLockedOrWroteSharedState` and `itsInitializerMayNameRootsAndReadThem` show the rule.

The writer cannot know of an initializer that locks only on other nodes, or only after it has put its own constant in a new root. Nor was a constant checked that an earlier release stored. The reader's waits above stay for those.
`aReaderTakesNoSecondLockForAnInitializer` shows the deadlock that is left, and is expected to fail.

`d47f13aa` tried another thread again, now that most such stores are refused. That test passed. But the initializer could no longer take its reader's lock (`anInitializerCanTakeItsReadersLockAgain`), which would hang a reader that goes on to use the class. It was removed.
