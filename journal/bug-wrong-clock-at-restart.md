# One wrong wall clock decided the time with no node (partly fixed)

**How it showed.** The clock's keeper was an hour behind and served nobody. After a restart of all nodes, half-hour
sessions were gone. With a keeper that was ahead, expired ones returned.

**Cause.** The first node to start subtracted the keeper's last wall time from its own.

**Fix.** Each node notes once a minute how far its wall clock is from the sessions' clock. The first to start goes by
the median. Of two in the middle it takes the shorter time, unless that is plainly negative.

**Test.** `ExpiryTest.oneWrongWallClockDoesNotChangeTheTimeWithNoNode`.

**Cost.** One small save a minute for each node.

**Also.** The starting node's own clock must still be right, as for one JVM that stores its sessions. With only two
earlier nodes, one that was ahead shortens a downtime that is longer than its error. The servers' clock was not built:
it needs a new message, and is one wrong clock again after a failover.
