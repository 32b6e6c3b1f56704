# The lock-free path showed half a batch

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

**How it showed.** Under an outer lock, a thread logged an object whose `toString` takes a lock. It then read a new debit, and an old credit from a stripe that was late.

**Cause.** `NotedReads` raised its limit, and kept the set of stripes that had been checked only against the lower one.

**Fix.** The set is emptied when the limit changes. The other form, where a second thread is told, needed [one floor for the node](unshared-signal-misses-change.md).

**Test.** `NotedReadsTest`. The cost is one comparison in a read that takes the full path.
