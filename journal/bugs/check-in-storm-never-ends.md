# check-in-storm-never-ends

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

- **Showed:** after a failover, nodes with many grants heard nothing for 2 s, hung up and sent everything again. The active also dropped its mirror as silent, and yielded.
- **Cause:** one round over the sockets took seconds. The timers ran on within it, against connections that were only waiting to be read, and nothing showed those that the server lived.
- **Fix:** the timers stop once a poll has taken 50 ms, so the rest counts as the server's own pause. `BusyHeartbeat` beats whenever the timers are stopped, and now to nodes too. A check-in claims at most 4,096 idle read grants. A node doubles its patience for each check-in that goes unanswered.
- **Tests:** `BusyHeartbeatTest`, and two stories in `LostLinkScenariosTest`. The stopping of the timers has no test.
- **Cost:** a node asks again for the read grants that it gave up, and waits for them if another node has yet to check in.
- **Not chosen:** claiming no idle read grant at all. Every look-up would then wait out the lease of a node that died with the active.
