# A new node charged no fee for an old cached result

**Found by** an independent, model-run test that used the product as a new user would.

**How it showed.** A release added `fee` to the record of a `@Cacheable` method. A new node read an old node's entry, whose fee was zero, and answered 40 in place of 45.

**The cause.** Any entry whose top object could be read was a hit.

**The fix.** An entry has [its shape](../decisions/cached-result-shapes.md), and one of another shape is a miss. An entry from an earlier agent is read through once instead.

**The cost.** A store walks its result once more, and the entry has a few more bytes for each class. A hit looks the shape up in a set. While two releases run, they replace each other's results.

**The test.** `DeployIT.aCachedResultOfAnotherShapeIsAMiss_andOfTheSameAHit`.
