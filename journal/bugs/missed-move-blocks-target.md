# A node that missed a move could not use its target while its source was down

It was a stall of one node. Nothing was lost.

**How it showed.** At 91740197, in the simulator's seed 4883800000538 on three stripes, a thread that needs only the healthy stripe 0 gets `HeapUnavailableException`.

1. Node `n3` was cut off with a part on its way to stripe 2, and expired everywhere.
2. Stripe 2 gave 162 partitions to stripe 0, and then lost two servers.
3. The node came back, and stripe 0 welcomed it. It got no lease there in the next 5 s, with which the run ended.

**The cause.** The wait was deliberate. The moved objects may already contain the node's unanswered batch, which the node would then show on top of them a second time.
Only the source knows. So `Handovers.withhold` ends the node's lease on the target until the source has answered. That bars the whole target, though only the objects that those batches wrote are in doubt.

The exception misleads, too. It says that the target's active "has no mirror or cannot save", which is what `StripeLink` says of an active that has given no lease.

The last of these options was built in the end.

| Fix | Result |
|---|---|
| Excuse the wait in the simulator | It would hide that one stripe's outage stops calls that need only another |
| Send the results of expired nodes along with the partitions | It changes the move's messages and records |
| Keep the lease, and make only reads, scans and locks of the objects that those batches wrote wait | It needs no new message. But the objects that those batches created are read from their unsaved images, and a map's size counts their entries, so holding back copies is not enough |

**First done.** The source has expired the node, or it could not have moved anything, so the batches' fates are final. Once their threads have waited out the time limit, and have been told that the outcome is unknown,
the node gives up those results, as it does a removed stripe's. It then uses the target.

**Tried.** Giving them up after 3 s serves the bystander of the open test. But the writer gets `OutcomeUnknownException` long before its time limit, which the simulator rightly calls a failure without cause.

**The fix.** The node keeps its lease on the target. Only reads and locks of the moved objects that those batches wrote or created wait, and batches that would create them again. Scans need the source anyway. Each slow read and lock now looks into a set, which is nearly always empty.

**Tests.** `MoveScenariosTest.soItDoesIfItLeftABatchOnTheSource`. The test after it shows that the batch's own objects are served after the time limit, and have the batch once.
