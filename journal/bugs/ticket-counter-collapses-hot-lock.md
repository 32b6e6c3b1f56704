# A ticket counter collapsed a hot lock

**Found** by an independent, model-run test of the clients. A train whose `synchronized` method drew a number from a shared `AtomicLong` served 30 to 40 bookings a second on four nodes. With no shipping it served 230 to 630.

**Cause.** The holder fetched the counter's lock for a call, and meanwhile let the train's go to a thread that needed the counter too. After 150 ms the call was sent back to run in place, which moved both locks and began the same again.

**Fix.** The holder keeps the train's lock while it waits. [The decision](../decisions/inner-locks-of-calls.md) has the figures and the cost.

**Test.** `CollapseTest.aCounterInsideEachSection`.
