# A lone thread under an outer lock is refused over its own rows (open)

- **Found** by a model acting as a tester. The last release has it too.
- **Shows:** one thread holds a leader's lock. In each round it makes 5,000 rows under their table's lock, and then updates them under that lock again.
  After 70 to 90 rounds it gets `LaterBatchRefusedException`, which blames another node. There is none. Without the outer lock, 130 rounds pass.
- **Cause:** not traced. The section is past the 131,072 reads that a node lists, but the message is not the one for that limit. With a cache of 1 MB, 40 rounds pass, so eviction alone does not cause it.
- **Test:** the case `verification/cases/open/leader-refused-over-own-rows`. It needs some 350,000 rows, which is too slow for a JUnit test.
- **Left to try:** tracing it. `RecentChanges` begins to forget changes at about that size, and `ObjectCheck.findUndated` then asks the stripe whether the table's lock excuses a row's. No fix has been built.
