# A long cached result can hide a part of an older shape

**Found by** an independent, model-run test of the changes to the starter's refusals and caches.

**How it showed.** An entry with no shape, as an earlier agent stores it, had 101 offers, and only the last had a quote. A new release read zero for that quote's new field.

**The cause.** [The walk](../decisions/cached-result-shapes.md#the-bound) opens only a few shared objects of each class, and no shared concurrent map. That also holds for a result's parts that were shared by other means than a cache.

**Not fixed.** A walk with no bound can fetch the whole heap. Taking each long entry with no shape for a miss would also drop what a program has put in the cache's own map. Neither was built.

**The test.** `DeployIT.soIsALongResultOfAnEarlierAgent` is expected to fail.
