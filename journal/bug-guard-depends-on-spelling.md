# A limit on an atomic was checked only in some spellings

Found by a model acting as a tester of the fix for `singleton-monitor-two-nodes`. Fixed in part.

- **How it showed:** Under each node's own monitor, `if (max > sold.get()) sold.incrementAndGet()` sold the last seat twice. So did a `long` limit, and an `else` that counted rejections.
- **Cause:** `NumberWeaver` wanted the number on the left, stopped at a widening, and gave up if both branches added to an atomic.
- **Fix:** It follows those three. A size that is logged through a `StringBuilder` now counts as logged too; that has no test.
- **Test:** `UsedNumbersIT`.
- **Second fix:** It follows sums and differences, `(n = get())`, an outcome that is kept in a `boolean`, and a part of `a || b`. The hook gets both operands, and works out the value at which the outcome would turn.
  A size in a sum, or on the right outside a loop, now refuses only if the outcome has changed. `soItIsHoweverTheTestIsSpelled` shows these.
- **Cost:** In `get() < max || vip`, an addition is refused as the limit is passed, though `vip` might have allowed it.
- **Still open:** an outcome or a value that passes through another method (`orIfItsOutcomeIsPassedOn` is expected to fail), a product, and a bound that is `a ? b : c`.
  A view's size that is only logged still renews the read, and one that is compared is refused at any change. A second test of a size renews it too.

A fix is left to try for views and for `a ? b : c`: a view could tell how its size follows from its map's, and `Uses` could follow a value across a branch.
None is for another method. `check(get() < max)` and `log(get() < max)` look alike to the caller, and refusing both fails a right program.
