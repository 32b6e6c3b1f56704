# A limit on an atomic was checked only in some spellings

Found by a model acting as a tester of the fix for `singleton-monitor-two-nodes`. This is the first, partial fix. [A rule](../decisions/rule-unshared-locks.md) has replaced it.

- **How it showed:** Under each node's own monitor, `if (max > sold.get()) sold.incrementAndGet()` sold the last seat twice. So did a `long` limit, and an `else` that counted rejections.
- **Cause:** `NumberWeaver` wanted the number on the left, stopped at a widening, and gave up if both branches added to an atomic.
- **Fix:** It follows those three. A size that is logged through a `StringBuilder` now counts as logged too; that has no test.
- **Test:** `UsedNumbersIT`.
- **It left open:** a sum, a comparison that is kept in a variable or passed on, and a compound condition.
  A view's size that is only logged still renews the read, and several harmless spellings of a size's test are still refused.

**Tried and undone.** The commit "Follow an atomic's limit through sums, booleans and compound conditions" followed sums, a `boolean` and a part of `a || b`, and caught those spellings of the case.
A model acting as a tester then broke it (`compound-limit-refuses-right-addition`):

| Program | What the attempt did |
|---|---|
| `started.get() - finished.get() < 4`, as another node starts and finishes four | Refused it, though the outcome was the same |
| `sold.get() < max \|\| vip`, and five more with a second condition that still let the addition through | Refused them, since that part was never evaluated |
| `q.size() + q2.size() < 2`, as another node adds one to each | Oversold, which had been refused: each operand got the whole slack |
