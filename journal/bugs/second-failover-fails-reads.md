# Unlocked calls threw after two failovers in a row

Fixed: `second-failover-fails-reads`.

**How it showed.** In a record of calls under faults on four stripes, 19 calls threw `HeapUnavailableException` long before their timeout, against the promise `quiet`.
One stripe had taken 3 s over a failover, so leases lapsed, and had failed over again before a reader checked in.

**Cause.** A moment that opened without a lease is lost if it needs a version that was replaced [over a lease before](old-moment-after-outage.md).
Each active sampled its own stamps, so the third took the second's fresh changes for old ones.

| Option | Verdict |
|---|---|
| Each mirror samples what it applies | Wrong: a mirror that lags or catches up would date old changes as new, against `recent`. So would a paused active that samples once more as it wakes |
| Read the date from the stamp | Rests on the servers' calendars agreeing |
| The active pushes samples, timed from one round trip at the link's start | Clocks drift apart by seconds in a day |
| A mirror keeps one question open, and dates each answer from when it asked | Chosen. Delay only makes a change seem older. It costs 40 small messages a second on a stripe, and nothing on disk |

Only the last was built. After all three servers restart, the samples are gone, and what was inherited counts as old.

**Tests.** In `StripeMomentScenariosTest`: `aMomentThatOpenedWithoutALeaseOutlastsAFailoverAfterLaterChanges`.
`aMomentThatOpenedWithoutALeaseNeverShowsWhatWasReplacedLongBefore` shows that an old moment is still lost after a failover.
