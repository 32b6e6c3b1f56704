# The server's speed

## The problem

The aim was 400,000 `booking` requests/s on one stripe, which leaves the active's one thread 2.5 µs for
each. Hot locks also need an idle stripe to save a batch in little more than a force and a round trip.

Real nodes could not saturate a server. So a throw-away generator spoke the wire protocol directly:
8 connections, 100,000 sessions of 13 objects, 0.8 batches and 0.19 grants a request. Of the sessions
fetched from another node, 60% travel whole (10 KB). It sends a seat step as a batch of its own, not as
a delegated call. The generator and the switches for each variant below are in commit `7898a5a`, under
`journal/experiments`.

The first profile put about 60% of the active's thread on cache misses: the id table, the object and the
table of followers. The network threads spent half of their time waking other threads.

## What was built

| Bottleneck | Change |
|---|---|
| A saved batch woke 11 threads in turn | The core's thread reads the sockets, and any thread may write one. Now it wakes 5 |
| A write costs 10 to 20 µs, mostly to wake its reader | The core does the first two of a pass, and other threads the rest |
| New records waited while old ones were applied | A pass sends and writes its block first |
| Three forces on one disk take 235 µs, and two 141 µs | The second mirror gets its blocks once a millisecond |
| Each object costs two misses in a row | The store looks up 64 records' objects, or an object's neighbours, one step at a time for all |
| Each miss also misses the TLB | Huge pages for the heap and the slabs |
| Planning a batch allocated about 30 objects | A value that keeps its size is overwritten in place |
| A cold session's 360 values were parsed to find 12 references | A cell remembers that it holds none |
| A long object was scanned again after most changes | Its landmarks move with its slots |

## Variants

One run each, on a 32-core virtual machine that ran nothing else, with servers on 8 cores. Runs of one
variant differ by about 8%, so only the larger gaps mean anything. This was before the last three
changes above, and before neighbours and followers were looked up in groups.

| Variant | 512 in flight: requests/s | p99, ms | CPU of three servers, µs | One batch at a time: median, ms |
|---|---|---|---|---|
| Before | 143,903 | 11.3 | 29.1 | 0.86 |
| As chosen | 188,327 | 7.7 | 17.2 | 0.69, 0.63 |
| No huge pages | 140,660 | 10.5 | 22.4 | |
| The core does every write | 160,461 | 8.8 | 16.4 | |
| The core does no write | 174,859 | 8.7 | 19.8 | 0.74 |
| Two threads for the other writes | 184,444 | 8.2 | 17.9 | |
| Both mirrors get each block at once | 170,810 | 8.8 | 20.1 | 0.70 |
| A young generation of 128 MB | 183,807 | 8.6 | 18.5 | |
| The core spins for 300 µs after an event | | | | 0.67 |

- With only 128 requests in flight there was no gain: 108,356 against 104,103. Latency sets that rate,
  and the core's thread now also pays for the reads.
- A second writing thread was kept for stripes with hundreds of nodes. That case was not measured.
- Spinning gained nothing, and took 84% of a core.

## Where it ended

The goal was missed. On a machine like the one above, the finished server carried 219,066 and 205,570
requests/s, with a p99 of 7.3 ms, against 176,962 for `7898a5a` between those runs. On the development
machine, which other work shared, it carried 283,285; with every session travelling whole, the server had
carried 202,214 there before, under a profiler. The active's thread is the limit, at 3.4 to 4.7 µs a request:

| On the active's thread | Share |
|---|---|
| Locks, and sending the copies that come with a grant | 26% |
| Changing the objects | 18% |
| System calls, and waking other threads | about 17% |
| Loading the objects that batches will change | 12% |
| Invalidations and histories | 11% |

- The overwrite in place took the store's share from 20.5% to 18%. We had expected twice that gain.
- That thread is nearly always busy even at 150,000 requests/s, since a lighter load makes shorter passes.
  A save then takes 1 to 2 ms. So 8 nodes of 32 threads are bound by latency: they made about 100,000
  requests/s with their cores half idle.
- No one item is left to remove. The next step is more stripes on the same cores.

## Forcing

A C loop appended 8 KB to files filled with zeros. The table gives the median in µs.

| Writers on one disk | `write`, `fdatasync` | `O_DSYNC` | `O_DIRECT`, `fdatasync` | Both flags |
|---|---|---|---|---|
| 1 | 137 | 110 | 105 | 105 |
| 2 | 141 | 134 | 142 | 169 |
| 3 | 235 | 217 | 232 | 231 |

We expected direct writes to matter. With more than one writer they do not, so the log is written as before.
A trace of an idle stripe showed about 250 µs of a 470 µs save in the force, and 15 to 40 µs in each hop.
A mirror could save two hops by forcing on its core's thread, but a stuck disk would then take its
status with it.

## A batch of a million objects

Applying one took 1.3 to 4.4 s on a heavily loaded machine, far past the 500 ms after which a server is
suspected. Refusing such batches would break programs that work. Applying in slices would need every
reader of the store to wait, which is what one long pass does anyway. So another thread says `Busy` for
a server in a long pass. The active also tells the mirrors that the batch is saved before it applies it,
or they would stall the log a second time.

## Snapshots and catching up

The generator offered 150,000 requests/s, on the shared development machine, and a mirror was wiped. It had
1.1 GB to fetch. All three servers share one disk there.

| The snapshot is | p99 of a 15 s run | In step after |
|---|---|---|
| Sent as fast as it goes, and forced up to 8 MiB at a time | 14.4 ms | 10.1 s |
| Sent at 200 MiB/s, and forced 512 KiB at a time | 8.4 ms | over 13 s; 12.0 s in a second run |

The second was kept. Most seconds without a catch-up had a p99 of 2 to 6 ms, and most with one 4 to
10 ms. The second of the wipe itself still reaches 26 to 32 ms, and one other reached 40 ms.

A snapshot's chunks went from 1 MB to 128 KB, since requests wait while one is made. What a server's own
snapshot costs the p99 was not measured apart from the noise.

## Failover

At 50,000 requests/s on real nodes, the slowest request in the second of a killed active took 0.44 s, and
the backlog then grew to 0.85 s. Near their capacity, nodes serve about half their rate for 4 s or more
afterwards. The likely cause is that a new active follows no copy, so a node asks again for each on its
first use. Nothing was built for that.

A frozen active stalled callers for 0.97 s at that rate. With a killed mirror the slowest request took
102 ms, less than the 157 ms of a second before the fault. Each is one run on a heavily loaded machine.
