# drain-both-ways

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** Two threads that drained two queues into each other hung, shared or not.

**Cause.** A queue has one lock, and the drain called the target's `add` under it.

**Fix.** `Gauge.underBoth` takes both locks in one order: shared before unshared, then by id or by age.

**Test.** `BulkQueueCases.twoThreadsDrainTwoQueuesIntoEachOther`.
