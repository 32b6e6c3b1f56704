# A batch of millions of objects stalls its stripe for seconds (open)

**Found** by a model, in the measurements of [large batches](../decisions/large-batches.md#what-is-left).

**Shows:** one batch of 2 million new objects held up other nodes' calls for 4 to 5 s. Nothing is lost, and no call fails.

**Cause:** one thread applies a record in one step, which is what makes a batch whole on every server.

**Done:** that step now takes time and memory in proportion to the batch, where some batches took far more: see [scattered writes](scattered-writes-kill-stripe.md) and [many locks](many-locks-freeze-stripe.md).

**Not tried:** sending new objects ahead in small batches. A refusal of the last would leave them saved, so the node would need a new state for them, and the collector must keep them meanwhile. It does not help a batch that changes as many.
A lower limit would refuse programs that work today.

**Test:** `BatchesTest.aSmallBatchDoesNotWaitForAllOfAHugeOne`, which is expected to fail.
