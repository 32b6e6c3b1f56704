# Quick naming after a failover

## The problem

With 200 nodes at the peak, [naming](check-ins.md) took 15 to 19 s, and [the stripe slumped](../bugs/naming-copies-slumps-stripe.md) for as long.

`CrowdFailover` cannot show that on four cores: with covers and two stripes, its 200 real nodes never finished loading. So a driver spoke the protocol for 200 nodes, on one thread, to real servers.
Each node claimed 5,600 grants, named 8,700 runs, and had 64 requests open at most. Together they offered 17,000 requests a second, which is one stripe's share of the peak. A request waited one more round trip while its node's covers did not count.
With the old slices, that driver's naming took 14 s too. In that time the new active spent 4.3 s on filters, and 1.5 s on the names themselves.

## Options

| Option | Verdict |
|---|---|
| Broadcast each changed id until a node has named its copies | Not built. 36,000 ids a second for 200 nodes are 36 MB/s, and each node would look up all of them |
| Recheck a copy at its first use, or with its lock's grant | Not built. A node uses each session once in 20 s, and already has its grant. So nearly every request would pay a round trip for 20 s, which is the slump. A name costs under 1 µs |
| Never name, and keep the filters | Not built. Covers need exact names. About one node in 60 also passes any run by chance, so each change would cause three needless invalidations for good |
| Log the covers, and let the log's list of holders stand for the claims | Not built, for want of time. It is the only one whose work does not grow with the caches: a covered copy needs no follower while its grant stays. It needs a new record, a place in snapshots and moves, and a model |
| Only larger slices, asked for at ticks | Tried at full size. Naming took 3 or 4 s, but the dip was deeper |
| **Name only the stripe's ids, ask as slices end, and test the filters together** | Chosen. It changes no message, so old nodes and servers work with it |

So a change now costs two loads for each 64 nodes that are still naming. The names remain one pass over the caches, of about 0.5 µs a run.

## What each change gained

All processes shared four cores, and a compiler took one of them after the kill. No mirror had finished its warm-up. **Each row is one run.**

| | Last welcome, s | Named, s | Median under 100 ms again, s | Slowest request, s | The active's time on filters, s |
|---|---|---|---|---|---|
| Before | 1.7 | 14.1 | 11 | 3.7 | 4.3 |
| Large slices, 16 at a time, and the filters in an array, tested once for each run | 1.2 | 4.2 | 3.5 | 2.5 | 0.57 |
| The filters side by side, in place of that array | 1.1 | 2.6 | 2.0 | 1.5 | About 0.1 |

The second row also has two small changes, which were not timed apart. A name skips the search among its run's followers if its connection surely follows nothing there. That search had taken 0.29 s, since 200 nodes follow each fare.
And the active remembers which locks no missing node can have, where each request had searched all their lists up to four times.

- **Wrong guess: loads from an array of filters overlap, so 200 of them cost little.** They still took two thirds as long as the names.
- **Wrong guess: the work for each check-in matters.** Going through the awaited locks and the latest changes took 18 ms each, for all 200 nodes together.

## How many slices at once

Three runs of each, in turn, with only 15 s of load before the kill, so in colder code. The switches were two lines, and were not kept.

| | Last welcome, s | Named, s | Median under 100 ms for good, s | Slowest request, s |
|---|---|---|---|---|
| 16 | 1.1, 0.7, 0.7 | 3.4, 4.0, 3.9 | 2.3, 2.5, 2.3 | 1.8, 1.4, 1.8 |
| 16, but one while check-ins still come | 0.9, 0.6, 0.8 | 4.4, 3.0, 5.7 | 3.0, 1.8, 4.8 | 1.7, 1.1, 2.0 |
| 48, but one while check-ins still come | 1.0, 0.8, 1.0 | 3.2, 2.7, 3.0 | 3.3, 2.5, 3.0 | 2.2, 1.7, 1.8 |

**Wrong guess: the first nodes' names hold up the last nodes' check-ins.** Holding them back gained nothing beyond the noise. More slices end the naming sooner, and the backlog later.

## What is left

| In the 1.1 to 1.7 s of check-ins | The main thread's time, ms |
|---|---|
| 1.1 million claims | 100 to 200 |
| Accepting connections, and reading them | About 100 |
| All of it | 660 to 750 |

For the rest of that time the thread waited for a core, or for the driver. In the 4 s after the kill the JVM's compiler worked for 3.4 s. It had thrown code away at 152 places, in the network library, the JDK and the loop, and none stood out.

In `bench day`, a real node with about 200,000 handles on the stripe took 70 ms for its check-in, and 87 ms for all its slices. That was its first failover.
