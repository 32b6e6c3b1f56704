# A lone thread under an outer lock is refused over its own rows (fixed)

- **Found** by a model acting as a tester. The last release has it too.
- **Shows:** one thread holds a leader's lock. In each round it makes 5,000 rows under their table's lock, and then updates them under that lock again.
  After 70 to 90 rounds it gets `LaterBatchRefusedException`, which blames another node. There is none. Without the outer lock, 130 rounds pass.
- **Cause:** the section is past the 131,072 reads that a node lists, so it asks the stripe about each row. The history had no creations, so a new row looked changed under no lock.
- **Test:** the case `verification/cases/fixed/leader-refused-over-own-rows`. It needs some 350,000 rows, which is too slow for a JUnit test.
- **Fix:** the store knows that an object is as it was created: see [rule-object-header.md](../decisions/rule-object-header.md).
