# queue-of-large-values

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** An unbounded queue refused its 112th `Map.entry(id, body)` of 300 KB.

**Cause.** Only strings were weighed, though any value lies inside its chunk.

**Fix.** A shared chunk also counts as full once its slots take 256 KB. Weighing a value by its parts beforehand would run a registered value's function twice, and classify every element of every unshared queue.

**Left.** Values that arrive together, in one `addAll` or with the queue's first store, are still refused if 128 of them pass 32 MB. That refusal names the limit and loses nothing.

**Test.** `BulkQueueCases.aQueueTakesMoreLargeValuesThanFitInOneObject`.
