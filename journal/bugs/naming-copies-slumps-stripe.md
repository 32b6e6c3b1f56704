# Naming copies slumped a stripe for 20 s

**Found** by a model, in runs of `bench day` with 200 nodes at 137,000 requests a second. After a change of active the heap served less than it was offered for 5 to 14 s. The backlog lasted 23 s, and the slowest call took 10.5 s.

**Cause.** Nodes took 15 to 19 s to name their copies, where a second or two was meant.

- A node walked its whole cache for one stripe's names, 8,192 handles at a time, and began with 4. That made 60 round trips.
- The active asked for names at its ticks, and a backlog makes ticks rare.
- Meanwhile it tested each changed object against 200 filters, one after the other. No cover counted either, so each request waited for a catch-up.

**Fix.** A node names only that stripe's ids, 16,384 at a time. The active keeps 16 slices on their way, and tests 64 filters with two loads. [The decision](../decisions/quick-naming.md) has the figures. The protocol is unchanged.

**Cost.** While nodes name their copies, a request may wait behind 16 slices. The active keeps each filter three times, and up to 4 MB for each size of filter. A node keeps 8 bytes for each id until it has named them.

**Test.** `KeptCopyScenariosTest.otherStripesCopiesCostNoSlices`, `KeptCopiesTest.theNextSliceWaitsForNoTick` and `FilterBankTest`.
