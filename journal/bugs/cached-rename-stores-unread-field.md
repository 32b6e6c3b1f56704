# One cached result let a node store a renamed field anywhere

**Found by** an independent, model-run test of the changes to the starter's refusals and caches.

**How it showed.** A release renamed `fare` to `price` with no line, cached one such object, and then stored another in a root, with 99. An old node read 0. So did the next release, which had the line that the exception asks for.

**The cause.** Since 1d0ce7598 a cached result lists the new field in a slot of its own. Only reads of older objects were then refused.

**The fix.** While the doubt stands, an object of that class is shared only as a part of a cached result. A result that the program then keeps elsewhere [is another bug](kept-result-loses-renamed-field.md).

**The cost.** A weak entry for each such object that the node has cached.

**The test.** `DeployIT.aCachedResultNeedsNoLineForARenamedField`.
