# A long cached result can hide a part of an older shape

**Found by** an independent, model-run test of the changes to the starter's refusals and caches.

**How it showed.** An entry with no shape, as an earlier agent stores it, had 101 offers, and only the last had a quote. A new release read zero for that quote's new field.

**The cause.** [The walk](../decisions/cached-result-shapes.md#the-bound) opens only a few shared objects of each class, and no shared concurrent map. That also holds for a result's parts that were shared by other means than a cache.

**The fix.** An entry with no shape is walked whole, once on each node, concurrent maps included. One with over 32,768 parts is a miss, whose successor has a shape. What the walk finds also counts for the results that come to include this one.
A part that the program has shared by other means is a stored object, which the method would return again. The rules for added fields apply to that.

**The cost.** The first hit on such an entry fetches all of it. One that leads to a large live graph is a miss once.

**The test.** `DeployIT.soIsALongResultOfAnEarlierAgent`.
