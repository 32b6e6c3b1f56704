# Slow sections drained the active's back

**Found** by a model, in profiles of `bench day` with 200 nodes. A full active's main thread spent 19 to 41% of its time in drains or on the back's work, against 6% at half that load. After a failover it was 39 to 44%.

**Cause.** A section that lasts 50 to 100 ms sends `keepLocks`. The active drained its back for that message, and again for its record. The slow log's `whoHolds` and its answer drained too.
After a drain the main thread does both halves' work until the pass ends. So a slow stripe made slow sections, which made it slower.

**Fix.** The back filters the ids and applies the record by itself. The front looks up a lock's holders, and queues the messages for the back. So does an operator's survey.
In a prototype at full size that left 8 to 17%.

**Cost.** The record is logged one pass of the back later. The history that it protects lasts for about 50,000 batches.

**What still drains** on a node's word: a check-in, its leaving, the steps of a move, a question about an expired node's call, and a batch that is huge or asks about old changes.

**Test.** `LaggingBackTest.whatSlowSectionsSendDoesNotWaitForTheBack` and `theRecordOfASlowSectionsReadsIsAppliedWithNoDrain`.
