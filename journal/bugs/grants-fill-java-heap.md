# grants-fill-java-heap (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** Twelve nodes that only read a map killed the active, and then its successor, with `OutOfMemoryError`.

**Cause.** Every look-up leaves a grant and a followed copy. That is nodes times cached entries, and nothing counted it.

**Fix.** Each has a quarter of the Java heap that the index leaves. Past that, `GrantBudget` asks the nodes with more than an even share
to return idle grants, and `CopyTracker` invalidates a shard of copies at a time. Nodes then claim no more than that from the next active.
The recall is the kind that a busy lock ignores: an ordinary one admits no new reader, which could deadlock threads that share a read lock.

**Test.** `JavaHeapTest`.

**Cost.** Past the budget, a cached look-up may take a round trip. The grants are picked blindly, since the stripe cannot see which are used.
