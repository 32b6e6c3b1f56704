# Sorting a shared `Arrays.asList` threw on the node that had stored it (fixed)

- **Found** by a model acting as a tester of the operator's tools, by chance.
- **Showed:** once the list had been read, `sort` and `replaceAll` said that another thread was sharing its array. There was no other thread.
- **Cause:** the fix for `as-list-race-unseen` looked for a lost write after every such call, also one that had gone to the heap.
- **Fix:** it looks only if the array was unshared when the call began.
- **Test:** `PastTheWeavingIT.aListOfAnArrayThatWasSharedAndReadCanBeSorted`. **Cost:** none.
