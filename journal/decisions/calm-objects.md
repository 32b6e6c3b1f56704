# Calm objects, and other round trips of `day`

## The problem

On 200 nodes and four stripes, a `day` request waited 0.5 to 1.1 times for a stripe to catch up. Each wait is a round trip and two packets.
[Covers](covers.md) left two causes, which the nodes' profile showed at about two to one.

- A fare is read with no lock, so it has no cover.
- A session's cover was asked for only once a read had waited. With 3 million sessions, most uses in the first minutes are first uses.

The floor is that of one stripe: no message for a cached fare or session. A seat map changes a hundred times between two reads on one node, so a free count must be fetched.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Leave a node's own batches out of its floor | A call that read a fare first could be pinned below its own write. Seats and free counts would raise the floor anyway |
| Recall a fare from its readers | 40,000 frames a second, and a frozen reader would hold up the writer |
| A second floor, raised only by changes to widely read objects | A moment has one stamp, and could show half of such a batch |
| Vouch for 20 ms of stamps, and have a change jump the clock | Nobody waits, but stamps would run ahead of the date, which [orders unrelated writes](../bugs/moment-never-existed.md) |
| The same, and turn the batch away until the date is there | It comes back after 100 ms, and a batch of many objects might never get through |
| **The same, and have the batch wait** | Chosen |

A batch that waits at the stripe holds up its node's later ones: by arithmetic 6% of the time, with 8 nodes. So the writer's thread announces the change, and waits on its own node.
An object becomes calm after 16 waits, which take about as long as its next writer will.

## What it gained

Four nodes and twelve servers shared five cores of a busy machine, with no C2, at 2,000 requests a second. There were 300 fares and 3 changes a second, so that each was read
about as often as the customer's. One run each.

| | e3605d11 | 271f5b0b |
|---|---|---|
| Catch-ups a request | 0.58 | 0.13 |
| The nodes' calls of `write`, a request | 2.05 | 1.65 |
| Their thread switches | 5.3 | 4.0 |
| Median read; change, ms | 1.7; 7.7 | 0.8; 9.3 |
| Median change of a fare, ms | 12 | 34 |
| p99, ms | 51 | 75 |

**The counts fell, but neither the CPU nor the tail did:** those cores were nearly full. With 10,000 fares at such a rate, few reached 16 waits, and 0.48 were left.
On 200 nodes catch-ups fell to 0.1. That build also had other work on shipping and on the active, so its rate says nothing of this alone.

These came with it, and were not measured apart.

| Change | Expected, for a request |
|---|---|
| The node that made an object asks for its cover at its first lock | A third of the waits, at full size |
| Making an instance reads no version, if any would give the same | Up to 0.04 waits |
| Followers get a calm object's next version unasked | 0.13 fetches |
| A catch-up is answered once, and not at each advance | Up to a frame for each |
| Drops and the returns of evicted locks ride on the next frame | 0.1 frames, with a full cache |

These came later, and are only estimates.

| Change | Expected, for a request |
|---|---|
| The return of a borrowed lock rides too | 0.1 frames |
| A stale neighbour is left after four refreshes with no use | 100 bytes, where seats are shipped |
| A patch of up to 2 KB may be three quarters of its object | 180 bytes |

## What lost

- **Asking for a cover at any node's first lock.** More wrong guesses meant more recalls, and three scenarios failed. It was narrowed before it was committed.
- **Waiting longer for a guessed grant on a slow network,** in commit 866483c6. It should have saved a request and a sleep, but did not in its scenario.
  A look-up of a value that was in use elsewhere then took four round trips.
- **A wrong guess:** that calm ends with its connection, since no copy is followed then. Copies had just begun to outlast a failover, so a check-in now ends it.

## The tail of `booking`

Nothing was gained here. Two nodes had three cores, as eight have twelve, and were offered 25,000 requests a second. The machine was busy, and the disk was a tmpfs.

| Two phases of one run | First | Second |
|---|---|---|
| The nodes' cores, % busy | 88 | 92 |
| A woken caller's wait for a core, µs | 138 | 311 |
| p99 of a read, which sends nothing, ms | 14 | 123 |
| p99 of all requests, ms | 21 | 130 |
| Time paused, % | 0.18 | 0.18 |

So there the tail is a queue for the node's cores and threads, in every class of request, and most slow seconds had no pause. Thread switches take about a quarter of the CPU,
reading the session 17%, sockets 8% and waiting for the mutex 2%. One switch in each request is the benchmark's own. No method of ours has over 5% to itself.
This was not repeated at full size.

## What is left

Each node must look up each fare once, so 200 nodes need about 8 million requests before a read's median is no round trip. A fifth of the requests fetch a free count.
