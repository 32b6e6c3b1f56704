# A batch of scattered writes stopped a stripe for good (fixed)

**Found** by an independent, model-run test of the servers.

**Showed:** with `-Xmx128m`, one block set every second element of a `boolean[5000000]`. The batch was within the limit, and was logged.
Each server then ran out of memory as it applied it, and again at every restart.

**Cause:** the limit allows for four copies of a batch. But a set of 6 bytes took 40 in the plan, in lists that grow by copying.

**Fix:** after 65,536 steps on one object, or one for each 128 bytes of a longer one, `Draft` carries them out on a scratch copy off the Java heap, and goes on from that.
No result changes, so a log that has such a batch is replayed too. The same mistake was in four more places:

| Where | Was | Is |
|---|---|---|
| `BatchPlan` | Kept rewrites by their fresh bytes alone | Counts their runs too |
| `BaseCheck` | Up to five numbers for each set, and a copy of all the values | A bit for each slot, and a running digest |
| A note of the past | Built and copied, even if too long for the ring | Given up as soon as it is too long, and not copied |
| A read of the past | Moved the rest of the body for each value that had changed its size | Moves it twice for each batch |

**Not chosen:** refusing by the count of steps. That refuses a right program, and does not rescue a log that has the batch.

**Test:** `ManyStepsTest`.

**Cost:** such an object's whole old body goes into the ring of the past, so old moments end sooner. It takes two more copies in direct memory while the batch is applied. No format changes.
