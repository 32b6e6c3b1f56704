# `day` sold out its busiest train

**Found by** a model-run study of the heap [at full size](../measurements/time-at-full-size.md).

**Showed.** With 12,800 threads the busiest train had one seat free, so most requests for it wrote nothing to its seat map.

**Cause.** Each thread kept at least one seat. So all of them held about 6,400, and not the 2,048 that the benchmark meant.

**Fix.** A node's threads share one queue of held seats. It changes only the benchmark, and figures from one machine have the same mix as before.

**Test.** `WorkloadsTest.norDoesOneSellOutToManyThreads`.
