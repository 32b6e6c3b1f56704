# A result in two caches kept its old shape in the second

**Found by** an independent, model-run test of the changes to the starter's refusals and caches.

**How it showed.** A release added a fee to a class that only the ninth offer of a list had. With `@Cacheable({"a", "b"})`, or one cached method that called another, a new node answered 40 in place of 45. With three offers, or one cache, it was right.

**The cause.** The first store shares the result, and the walk for [the second's shape](../decisions/cached-result-shapes.md) opens only eight shared objects of a class.

**The fix.** A walk that stops short adds the classes that this node's other shapes have had beside those which it found.

**The cost.** Such an entry's shape is longer, and a deploy can make it a miss for a class that it does not hold.

**The test.** The last lines of `DeployIT.aCachedResultOfAnotherShapeIsAMiss_andOfTheSameAHit`.
