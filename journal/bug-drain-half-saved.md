# drain-half-saved

**Showed.** A node killed in `pending.drainTo(running)` left one element in both queues.

**Cause.** Each `target.add` was a release of its own, and published the addition before the removal.

**Fix.** `Drain` removes first, and puts the element back if the target refuses it. For a queue it holds both gauges, and for any other target with one lock it keeps that lock to the end, so the drain is one batch. It does not undo on an exception, as `atomically` would, since the JDK keeps what has moved.

**Not done.** A concurrent set has a lock for each key, and two drains that kept them all could deadlock. A program's own target may wait. For those each element moves in a batch of its own, and is always in exactly one place.

**Test.** `BulkQueueCases.aDrainIntoACollectionThatLocksItselfIsOneBatch` and `whatATargetRefusesStaysInTheSource`.
