# A large write under many locks ran its node out of memory

Fixed. Below level 3 the wire still has every lock in every question.

- **Found by:** [a deck of faults](../measurements/promises-with-early-hand-offs.md). A node with 500 MB of Java heap and a cache of 1 MB filled a `long[40_000]` and wrote 1,200 small objects, in `heap.atomically` on 101 locks. It threw `OutOfMemoryError` in `Premises.write`, and left the heap. Nothing saved was lost. It had sent bursts of 21 to 42 MB four times, as had nodes of five earlier records.
- **Cause:** a batch asks the stripe about each written slot whose change its node cannot judge. Each question had its own boxed list of all the held locks: four million numbers, for 320 KB of changes. The active read them all into lists again, and logged every question that it found guilty. A task also copied its parents' chain of locks at each write.
- **Reproduced** with the same stack trace, by 40,000 elements and 100 locks on a node of 160 MB. Why the deck's batch needed all 500 MB is still not known.
- **Fix:** `LockLists` keeps the lists as a tree, in which each is a lock and the list of those outside it. The node and the active both keep that, at every level, and level 3 sends it. The active logs one guilty question. A task's writes share one chain.
- **Not chosen:** one list for each object, which is still objects times locks, and locks squared for a write inside each of many nested locks. One question for the whole array, which would refuse right writes beside another lock's elements.
- **Cost:** a batch with questions has a table, of two numbers for each lock. Other batches are as before.
- **What remains:** the questions still grow with the written slots, as the draft does. Below level 3, a batch whose questions pass 64 MiB is refused as too large, as in 034860e4.
- **Tests:** `ManyQuestionsIT`, whose two tests both ran out of memory without the fix, and `PremisesTest`.
