# Keeping copies through a failover

## The problem

A new active followed no copy, so each session's first use took up to three round trips: for its key's read grant, for a recheck of its 13 objects, and for its cover.
With 160 busy nodes, check-in took 0.8 s and callers then stalled for 15 s. At the customer's size a node uses each of its 15,000 sessions once in 20 s,
so nearly every request would pay that for as long.

## The least that it takes

The new active must learn who has what, and each node what it has missed. A session makes about six entries in tables that miss the processor's cache:
two grants, 2.4 followed runs of ids, and 1.4 covers. At 50 ns each, 3 million sessions take 0.9 s, shared among the stripes. No object need be looked up.

## Options

Only the last was built. The first had been [tried before](failing-over-at-speed.md).

| Option | Verdict |
|---|---|
| Recheck all copies in bulk | 40 million look-ups in the store |
| Keep what a write grant covers, and name nothing | One stripe has no covers, and a write under another lock would go unheard |
| Send every invalidation to each node until it has named its copies | 200 nodes by 100,000 changes a second |
| Mirrors follow copies too | Three times the upkeep, all the time |
| Each node sends a Bloom filter of its copies | Every later change would test 200 filters |
| **Name the copies by runs, and have every server keep a ring of the latest changes** | Chosen |

The ring costs 16 bytes of sequential stores for each changed object. A filter of the node's runs spares the scan a look-up for most changes.
It also shows that an entry is new, so adding to a run with 1,000 followers needs no search.

A part enters the ring at its vote. At its outcome it would have no stamp that says whether a node has heard of it.

## What it gained

`booking` with `kill-active` at 80,000 requests a second, on one stripe and a quiet machine: `14d70cb9` against `2babc5b6`, in three alternating runs each. No call threw.

| | Before | After |
|---|---|---|
| Longest stall, s | 1.04, 1.00, 1.74 | 0.99, 0.40, 0.50 |
| Served in the second after that of the kill, thousands | 65, 57, 54 | 85, 104, 97 |
| Fetches a request, over the 10 s | 0.041 | 0.001 |

The backlog still took 2 to over 5 s to clear, where the target is 2.

## What it costs

The same 200 check-ins, fed to a real core in memory, on a machine with a load of 25 to 50. One or two runs each. A stripe of four has these sessions.

| Each node has | Grants alone | With copies and covers |
|---|---|---|
| 3,750 sessions | 0.65 to 0.74 s, 25 MB | 1.3 s, 50 MB |
| Those, and 3,000 keys that all nodes read | 0.63 to 0.65 s, 37 MB | 1.9 s, 75 MB |

The second column was profiled, and its profile is flat: growing the tables is about a seventh. An entry is now written from its first object, which leaves 40 and 61 MB. That saved no time here: 2.2 and 1.8 s.

So the check-in itself got longer, and the rechecks are gone. In `KeptCopyScenariosTest` a request after a failover needs no fetch, grant or catch-up.
On real machines with 200 nodes, 3 million sessions on eight stripes and 100,000 requests a second offered, check-in took 1.9 s and callers stalled for about 2 s.
The old code's check-in took 1.0 s there, on four stripes. Old and new were not run side by side at that size.

**There the target of 0.5 s is missed.** What is left:

- One thread takes in all check-ins, and no free lock is granted before the last. Threads for each table, or claims ahead of all copies, would shorten that.
- A node walks its cache three times: to hide, name and show its copies. With 260,000 objects, on overloaded cores, each walk took 60 to 130 ms, and the claims 50.

## A missing node

A look-up waited a second for its read grant, and then read the saved state with no lock. So while a node was missing, each new key cost a second.
The active now says when only a missing node holds up such a request, and the look-up goes round at once. Granting it instead could clash with that node's write grant.
Free locks and speculations still wait out the lease, so in `booking` every thread soon does: a small run stalled for 3.1 s.

At first every read lock with a patience heeded that word. But a map's clear takes an early end for a writer that never lets go, and throws. Now only a plain look-up does.

## A mirror that catches up

We guessed that sending at 200 MiB/s raised the tail, and slowed that to 40 under load, in `d6a26bf6`. On a quiet machine, `booking` with 60,000 sessions at 70,000 a second,
where p99 is about 10 ms. Three runs each of `wipe-mirror`:

| p99, ms | Full pace | Slowed |
|---|---|---|
| In the second of the fault | 39, 64, 105 | 64, 113, 109 |
| Mean of the next five | 15, 39, 26 | 19, 20, 35 |

That gained nothing, and leaves the stripe longer on two copies, so it was removed. The tail probably comes from erasing the disk and starting a JVM beside the other two servers.
It was normal again after five seconds. A slow link, where the pace should matter more, was not tried.
In one small run each, on a busy machine, a killed or frozen mirror did not raise p99 in the second of the fault.

## Upkeep

Counted again on three nearly idle nodes: about 20 packets a second for each node and stripe, where release `6a3c0785` had 32.
Six are the mirrors' pings. What could still go would shorten the pause that a node survives, or delay finding a dead link, so nothing more was cut.
