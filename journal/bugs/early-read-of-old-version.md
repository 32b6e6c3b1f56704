# Under an unshared lock, an increment rested on a getter's old version

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed. A controller called a getter whose moment was older than another node's increment, and wrote that value plus one. The node had no copy, so no invalidation dated the change.

The [values that a thread has seen](singleton-monitor-two-nodes.md) now note whether a pinned moment showed them. If such a value differs at the write, the write is refused unless this node changed it.

**Test.** `LocalLockIT`.
