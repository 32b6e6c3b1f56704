# Nothing restarted a node that could not be served again (`health-hides-needed-restart`)

- **Showed:** after a restore, a node's health said only "did not answer in 2 s", and its liveness stayed up.
- **Cause:** the reason was only in the text of an exception, which came after the node's whole time limit.
- **Fix:** a link notes that an active has another heap, or has refused its check-in for data that was put back. With no lease from that stripe, the node needs a restart. So does one that an `Error` has broken.
  The starter asks each second, since a probe of liveness calls no other indicator, and then publishes `LivenessState.BROKEN`.
- **Only an active counts.** One server that was started on the wrong directory would otherwise restart every node at the next failover.
- **Not after a long outage,** which was the simpler rule. That restarts every node at once, and mends nothing.
- **An earlier view** looks like a deposed active's. So a node that has had no active for a while forgets its view, checks in, and is refused.
- **Test:** `OutageIT`, and `RollbackIT` for an earlier view.
