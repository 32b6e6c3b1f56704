# open-snapshot-fills-java-heap (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** While a `heap.snapshot` was open, one small batch that touched 300 MB of arrays killed the active.

**Cause.** It copied every old version first, and applied its bound afterwards. The bound also ignored the size of the Java heap.

**Fix.** It makes room before each copy, by letting the oldest snapshots go. In a Java heap under 1 GB the bound is an eighth of that heap.

**Test.** `JavaHeapTest`.
