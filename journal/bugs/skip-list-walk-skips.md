# skip-list-walk-skips

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** A walk of a `ConcurrentSkipListSet` ended early, or met elements twice, when another thread moved the next one.

**Cause.** Each step searched for the successor of a key whose fields had changed since.

**Fix.** `SkipListWalk` goes by position through its first version. It looks for each entry in the latest version by its stored key, leaves out those that have gone, and takes in new keys that lie ahead.

**Options.** Finding the old position in the new version by the longest common subsequence cannot say which of two swapped neighbours moved. Walking only the first version would have hidden additions that programs see today.

**Cost.** A removed key that is an object costs the walk one pass over the stored keys.

**Test.** `CallbacksIT`, the first two tests.
