# A thread missed a shipped write of its own JVM

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed. On several stripes, a thread that was told of a shipped section through a volatile field read the value from before it.
The answer raised only the caller's floor, and the node's copy on another stripe stayed good until its invalidation came.

The [one floor for the node](unshared-signal-misses-change.md) ends this, and that page has its cost and tests.
