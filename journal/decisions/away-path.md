# A request for an object that is on another node

A tenth of `booking`'s requests find their session on another node, so they set its p99. Each waited in turn
for the map's entry (1 round trip), the lock with its recall (2), and the release with its save (2). A session's
first visit took one more, to recall the entry's write grant from the node that put it.

| Round trips, a save being one | Before | Now |
|---|---|---|
| Away read | 3 or 4 | 2 |
| Away change | 5 or 6 | 4 |
| Away seat, shipped | 6 or 7 | 5 |

## Asking for the lock with the look-up

The node cannot name the lock, since it does not yet have the entry. So it sends `guess(bucket)`, and the stripe
finds the value. The recall then overlaps the look-up's answer.

| Option | Why not, or why |
|---|---|
| The stripe guesses by itself, for any large value | A prototype did this: away reads fell from 163 to 82 ms behind delay lines, and changes from 216 to 136. But a scan of `get` calls would take every lock from its home |
| The agent finds a `get` that is followed by `synchronized` | The two are mostly in different methods, as in Larkspur |
| The node learns it for each map | Chosen. A locked value scores 1 and an unused one -2, since a wrong guess costs the holder two round trips |
| A mirror answers the node, or nodes write to the mirrors | Modelled only: p99 from 7.5 ms to 6.8 and 6.1. Both add packets and change recovery |

A value counts as unused after 250 ms. Judging it by the thread's next lock would be quicker, but a seat step looks
up two values before it locks either.

**A guess must not recall as a request does.** A recalled grant admits no new thread, so a reader that waits for
another reader could hang on a request that nobody made. It could also take a hot lock from the node that serves
its calls. So the holder gets `recallIfIdle`, and the stripe drops the guess when anyone else queues. The thread
still sends its own request, which confirms the guess or crosses the grant. Telling the node that it is queued
would save that message, but the stripe could then no longer tell a guess from a need.

## Lowering a new entry's grant

The node returns a bucket's grant down to reading, behind the batch that gave it its first entry. It does so only if
the bucket was empty when the grant came. So a node that keeps putting and removing one key pays one more round trip,
once. A counter that `merge` creates pays the same.

## What it gave

`roaming` on 8 nodes with 64 threads each, closed loop, three alternating runs of 6 s on a quiet machine, without shipping:

| | ae18e95 | With both changes |
|---|---|---|
| Median away read, ms | 11.5, 5.7, 4.8 | 3.5, 2.9, 2.9 |
| Median away change, ms | 18.4, 10.0, 8.8 | 8.5, 7.3, 7.2 |
| Requests a second | 13,100, 22,400, 23,000 | 22,100, 22,400, 21,700 |

The first run of ae18e95 lost processor time to its host. Waits fell, and throughput did not move. The nodes' 12 cores
were full, at 560 µs a request, and 14 s of warm-up left them still compiling. A node's cache holds far less than the 1 GB
of sessions, so most requests bring a whole session: 9 KB a request, where `booking` has 1. Two nodes that had
finished compiling, on a busy machine, took 158 µs a request, and their servers 98. The target of twice Valkey's 72,000 a
second allows 83 and 56. It is missed. The likely next step, from the bytes and not from a profile, is the cost of
sending 13 objects, taking them into the cache and evicting 13 others.
