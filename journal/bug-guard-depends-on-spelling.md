# A limit on an atomic was checked only in some spellings

Found by a model acting as a tester of the fix for `singleton-monitor-two-nodes`. Fixed in part.

- **How it showed:** Under each node's own monitor, `if (max > sold.get()) sold.incrementAndGet()` sold the last seat twice. So did a `long` limit, and an `else` that counted rejections.
- **Cause:** `NumberWeaver` wanted the number on the left, stopped at a widening, and gave up if both branches added to an atomic.
- **Fix:** It follows those three. A size that is logged through a `StringBuilder` now counts as logged too; that has no test.
- **Test:** `UsedNumbersIT`.
- **Still open:** a sum, a comparison that is kept in a variable or passed on, and a compound condition. They need the flow of values through branches, which has not been built. `soItIsIfTheTestIsASumOrIsKeptInAVariable` is expected to fail.
  A view's size that is only logged still renews the read, and several harmless spellings of a size's test are still refused.
