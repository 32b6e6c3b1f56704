# A getter that a rendering ran lost an update under the right lock

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

**How it showed.** `toString` called `synchronized next() { return ++counter.last; }`. The counter's stripe was late, and two nodes drew the same number.

**Cause.** A rendering that kept its moment across a lock needed a copy's stripe to reach only that moment, not the lock's floor. So a copy whose invalidation
was on its way passed for the latest, and the write was not refused.

**Fix.** Under such a lock the stripe must reach the floor. The lock then [shows the change](rendering-misses-saved-change.md), or the write throws.
A fork's old read counts against its caller's locks too.

**Test.** `RenderingScenariosTest`.
