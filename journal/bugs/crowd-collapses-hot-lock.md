# A crowd collapsed a hot lock

**Found** by an independent, model-run test at the limits of load. Three nodes served one seat map with a virtual thread for each request. After a burst of 15,000 on each, the rate fell from 34,000 a second to a few hundred, and stayed there.

**Cause.** A node with 4,096 open calls sent every further thread to the lock. Each node then always awaited the lock, so the line of calls stood still and never freed a place.
The same happened when the batch for a call's new objects had no room, and while a node rechecked its objects after an expiry.

**Fix.** The thread waits for a place, in order. See [the decision](../decisions/waiting-for-a-place.md). It waits in the other two cases too, unless a stripe is down.

The holder's executor also stood behind its node's own threads. It could pass them only from within the first 256, and left the queue whenever its calls grew stale. So beside a crowd that cannot ship, no call was served: none in 6 s in the simulator, against 162 sections in place.
It now passes them in any turn that began after it had queued. That gave 1,464 calls and 79 sections in place.

**Cost.** Two map entries for each call. One node has at most 2,048 open calls on one lock, which is the holder's largest window.

**Tests.** `CollapseTest.moreCallersThanANodeHasPlacesFor` and `aCrowdThatCannotShipDoesNotStarveThoseWhoCan`.
