# Clearing all caches left the old price

**Found by** an independent, model-run test that followed the manual as a user would.

**How it showed.** Staff cleared every cache that `getCacheNames()` listed, on a node that had used none. That node then served the old price.

**The cause.** Each node listed only the names that it had asked for.

**The fix.** The names come from the heap's roots. A shared set of names would have missed the caches that older nodes have made.

**The cost.** Each call reads all the roots.

**The test.** `CachingIT.whatOneNodeLoadsTheOtherFinds`. The case passed, and was deleted.
