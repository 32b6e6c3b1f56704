# A cached list gave 500s on both releases

**Found by** an independent, model-run test that used the product as a new user would.

**How it showed.** A release replaced the class of a cached list's elements. Each release threw at the other's entries until they expired.

**The cause.** Only the top object was read before an entry counted as a hit. The list could be read, and its elements threw in the caller's code. An enum constant that one release lacked did the same.

**The fix.** An entry has [its shape](../decisions/cached-result-shapes.md), which names every class and constant in the result.

**The cost.** See [cached-result-lacks-new-field](cached-result-lacks-new-field.md).

**The test.** `DeployIT.aCachedResultOfAnotherShapeIsAMiss_andOfTheSameAHit`.
