# drain-half-saved

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** A node killed in `pending.drainTo(running)` left one element in both queues.

**Cause.** Each `target.add` was a release of its own, and published the addition before the removal.

**Fix.** `Drain` removes first, and puts the element back if the target refuses it. For a queue it holds both gauges, and for any other target with one lock it keeps that lock to the end, so the drain is one batch. It does not undo on an exception, as `atomically` would, since the JDK keeps what has moved.

A concurrent set has a lock for each key, and two drains that kept them all could deadlock, so drains into one set take turns. Its keys stay locked until the drain ends.

A program's own target that takes a shared lock publishes each time it leaves it, as anywhere else. It may wait in `add`, so its lock cannot be kept. Each element is still always in exactly one place.

**Test.** `BulkQueueCases.aDrainIntoACollectionThatLocksItselfIsOneBatch`, `aDrainIntoAConcurrentSetIsOneBatch` and `whatATargetRefusesStaysInTheSource`.
