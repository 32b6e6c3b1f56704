# unbounded-put-throws-interrupted

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** `put` on a `PriorityBlockingQueue` or `DelayQueue` threw an undeclared `InterruptedException`, and dropped its element.

**Cause.** Every `put` went through the waiting line, which looks at the interrupt first.

**Fix.** For these two, `put` and the timed `offer` are a plain `offer`, as in the JDK.

**Test.** `BulkQueueCases.aPutThatCannotWaitIgnoresAnInterrupt`.
