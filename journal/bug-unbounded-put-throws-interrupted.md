# unbounded-put-throws-interrupted

**Showed.** `put` on a `PriorityBlockingQueue` or `DelayQueue` threw an undeclared `InterruptedException`, and dropped its element.

**Cause.** Every `put` went through the waiting line, which looks at the interrupt first.

**Fix.** For these two, `put` and the timed `offer` are a plain `offer`, as in the JDK.

**Test.** `BulkQueueCases.aPutThatCannotWaitIgnoresAnInterrupt`.
