# A node that joined during a failover lost its moment

**Found** by a model while fixing or testing other bugs.

Fixed. The fix for [old-moment-after-outage](old-moment-after-outage.md) had caused it.

**How it showed.** On several stripes, with one server lost, a call on a new node threw "opened while a stripe was away". The promise `quiet` forbids that.
It happened in about one seed of a thousand. The simulator then excused it on any node that lacked a lease during any fault, which hid it.

**Cause.** A node started its threads at its first lease. A moment could so open with a stamp that knew nothing of the stripe in failover.
The new active dates all that it inherits as old, so it declared the moment lost.

**Fix.** `Heap.connect()` waits until each stripe has given a lease or counts as away, which takes 3 s. No call waits longer than before, so `spared` holds.
The simulator now excuses the exception only after 1.5 s of trouble on the node's route, or on a stripe that has lacked two servers. Failovers alone never add up to that.

**Cost.** A node that starts while a stripe is down starts 3 s later.

**A slow failover** still showed it, since 3 s without a lease counted as an outage, and the wait also ended at `connect.timeout`. Now that limit covers only the first lease,
and a stripe of which two servers answer gets 10 s (`aNodeThatJoinsDuringASlowFailoverKeepsItsMoment`).

**Limits.** A stripe that serves nobody for over 10 s counts as down, whatever the cause. A node that never started would break `spared`.

**Not chosen.** Having the first moment wait would stall calls that need only healthy stripes.

**Tests.** In `StripeMomentScenariosTest`: `aNodeThatJoinsDuringAFailoverKeepsItsMoment`, the same with a dead node, and `aNodeStartsThoughAStripeIsDown`.
A killed active did not show the bug, since its successor took over in 6 ms. It takes a silent loss.
With the narrower excuse, 2 of 4,000 seeds on 2 to 4 stripes had the bug before the fix, and none after.
`FalseAlarmScenariosTest` needs a thread that starts at the first lease, and now says so itself.
