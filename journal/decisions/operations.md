# Backup, switchover and eviction

Operators need to copy a heap, move the active role and remove a node while callers go on. The aim
was to add no rule that safety rests on: each ends in something that was already checked.

## Backup

| Option | For | Against |
|---|---|---|
| Copy a server's directory | No code | Files are cut and recycled during the copy; it needs a shell on that machine |
| Stream a snapshot from memory | No disk traffic on the server | The store has one snapshot at a time, and keeps the old version of all that changes until it is sent. A slow client would cost memory and hold up the server's own snapshots |
| The latest snapshot and the log after it | No new snapshot | Up to twice the bytes, a second format, and a replay at every restore |
| **A new snapshot on a mirror's disk, then its file** | The code that feeds a new mirror; a slow client costs only disk | The snapshot's pace, 200 MiB/s, comes before the copy's |

Only the last was built. The client pulls each piece, so there is no window to manage.

A mirror does not know what is acknowledged, and a deposed active does not know that it is deposed.
So the client first asks the active for a position, which it gives only once a later record is saved.
Saved positions mean the same on every server and in every view, so any server whose snapshot reaches
that position will do, even across a failover.

The header lists the stripes, each with its point and length. With several stripes, the positions
will have to form a consistent cut; the file need not change.

## Switchover

| Option | Against |
|---|---|
| Kill the active | The stripe is one fault from an outage until it has caught up, and the successor cannot be chosen |
| The active resigns | Its own log ranks highest, so it is elected again |
| Wait until nothing is unsaved, then hand over | A save's round trip more, and a second way of stopping nodes |
| **Stop appending, send the log's end, invite the successor** | One new message |

The old active keeps saying that it leads until the successor's view ends that, so the third server
never stands. Records that are logged and not yet saved are saved by the new view, and resends are
skipped as after any failover. The invitation only replaces the choice of when to stand, which the
Spin model leaves free.

The target was 200 ms as callers see it. I expected the election to be the cost. It takes 5 to 9 ms,
and opening the view 19 ms more on a server that has never been active. At 25,000 requests a second on
a busy machine, the slowest request took 156 and 182 ms when the successor had been active before, and
289 to 457 ms when it had not. So the target is missed on a first switchover under load. That
difference points to code that is neither loaded nor compiled until a view changes. My next guess, that
the backlog made up most of it, was wrong too: at 5,000 requests a second it took 401 and 432 ms.

The times at which classes first load give a timeline for the second of those runs. No one step dominates:

| ms | The new active |
|---|---|
| 10 | is elected, and its marker is saved |
| 32 | serves |
| 55 | reads the first check-in; nodes first walk all their locks |
| 100 | gives the first welcome, having read claims for about 100,000 locks |
| 161 | first answers a fetch; on a welcome, a node first walks its whole cache |
| 243 | first takes back a lock behind a batch |

Not tried: rehearsing that code on mirrors, and letting nodes keep their copies across a planned view change.

## Eviction

The obvious way is to log the node's expiry at once. But a node trusts its lease: one that has not
heard yet would go on reading under locks that others now write under. So the active only stops
hearing it, and the lease runs out as for any silent node. That costs 3 seconds.

The mark is not logged. The command repeats its order until the node has expired, which also carries
it across a failover.

Adding evictions to the simulator failed 4 seeds of 5,000. The fault was the simulator's: its audit
demanded progress from a node whose eviction was still running. It now waits one lease first.

## Fencing tokens after a restore

A token's high bits are an era from the log. `restore` and `recover` go back to an earlier log, so
tokens fell, and an outside resource would have refused every new holder.

| Option | Why not |
|---|---|
| Add a fixed step at each restore | Two restores of one backup get the same tokens |
| Ask the operator for the last token | Nobody knows it after a disaster |
| Make a view's era at least the time in seconds (chosen) | It rests on the new servers' clocks not being behind the old ones' |

Within one heap the saved era still rules, so a wrong clock cannot make tokens fall there.
`OperationsIT` checks both commands, with views that the restored log has not seen.

## The lease as a setting

A new active must not expire a node before the lease that an earlier one gave has run out. A constant
made that trivial. Requiring all servers to agree would forbid a rolling change, and would miss a
restart of all three. So the log keeps the longest lease that a node may hold. A longer setting is
logged before any welcome, and a shorter one after the old length has passed. With the default,
nothing is logged.

## A limit on objects

Bodies are in direct memory, but the index is on the Java heap. A server with `-Xmx64m` died at 1.56
million objects. Refusing when the collector reports a full heap would come too late for the mirrors,
and depend on the collector. So the limit is a count: 64 bytes an object, of which the index takes 21
to 43. That is an estimate, and does not cover grants or very large batches.
