# Three slow disks sent the active's role round

**Found** by an independent, model-run test of the servers' limits.

**Showed.** With forces of 600 ms on all three disks, there were seven elections in a minute, and nodes could not read their cached objects in 53 of those seconds.

**Causes and fixes.** Three rules each took a delay that all servers had for the active's own.

| Rule | What was wrong | Now |
|---|---|---|
| An active yields if its disk forces nothing for 1 s while a mirror is ahead | A write behind the identity's takes two forces, and a mirror that is just as slow is often ahead | The stall must also be four times what each mirror takes over a force, as the active times it. That is the same test, `isClearlySlower`, as for a slow active |
| Nodes complain of a link that stalls | Their pings waited unread while a check-in was saved. So each hand-over caused the complaints for the next | What arrives meanwhile gets a pong at the next tick |
| A bid ends after 500 ms | Each vote is forced first, so no bid could win until the timeouts had doubled | A bid lasts for four of the candidate's last log writes, if that is longer, and 4 s at most |

The mirrors' pings could not serve for the first rule: they report an average that stops at 40 ms.

With those three, the case had no election, but leases still lapsed in 23 seconds of 60. A renewal waited for the last one's answer and then for a save of its own, and the note of the log's extent took every other force.
So up to 12 renewals now wait at once, and that note comes only every ten writes if they take over 0.1 s.

**Cost.** On such a disk, a log that has lost its last ten writes can pass for whole, where it was the last second. Leases still lapse once forces take about 0.9 s, since only a save renews one.
If the mirrors take over 250 ms for a force, an active whose disk is stuck stays for four such forces, where it stayed for 1 s. A candidate whose disk dies in its bid, just after a slow write, delays the election by up to 4 s.

**Tests.** `SlowDisksScenariosTest`. Without the fix, 30 simulated seconds went from view 3 to view 15 at 400 ms, and to view 36 at 600 ms. With it, the view stays at 400, 600 and 900 ms. On real processes the minute then had no election, and no second without a read.
