# Small changes to a large deque made a restart slow

**Found** by an independent, model-run test under load.

**Showed.** After 4,600 changes at the front of a deque of 20 MB, a heap of 42 MB took 66 s to restart.

**Cause.** The bound on a replay counted a record by its size, whatever it cost to apply. So no snapshot was due.

**Fix.** The store counts the bytes that each record makes it move. They count towards that bound, and towards the end of a pass. Each such change is also [cheaper](large-deque-stalls-stripe.md).

**Cost.** One more snapshot for about 64 GiB that is moved.

**Test.** `LargeObjectsTest.aSnapshotCutsTheirReplayShort` and `aReplayAppliesFewOfThemInOnePass`.
