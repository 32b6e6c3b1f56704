# The bound on an object's size counted slots (fixed)

- **Found by:** a model's reading of the code, and then shown on real processes.
- **Showed:** with `-Xmx96m`, a list of texts grew to 31 MB where 12 MB are allowed. Two servers ran out of memory when nodes read it.
- **Cause:** the forecast took one byte for each slot, and a longer value in an old slot as nothing.
- **Fix:** on a Java heap under about 256 MB, `SizeBound` counts the bytes that batches write, those on their way included. It works out a batch that seems not to fit, so that replacing a value is no growth. The verdict is logged as before, so the log has not changed. An object may still fill its cell, which is up to an eighth larger.
- **Cost:** on such a heap, the active's two halves work as one while the largest object and the unsaved batches together could pass the bound.
- **Test:** `JavaHeapTest.textsCountByTheirBytes_alsoOnTheirWay` and `aLongTextCanBeReplacedAgainAndAgain`.
- **A bug in that fix:** `SizeBound` kept each batch's bytes until the store had reported it, and worked out large new objects. The case `large-batches-fragment-small-heap` then ran an active out of Java heap in three runs of three. It now keeps only a measured batch's gains, and works out no new object that fits. The case passed three runs of three.
