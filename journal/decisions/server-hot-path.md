# The active's thread, a second time

`booking` at 200,000 requests a second leaves the active's thread 5 µs for each, and the aim was 3.5. Real nodes cost it about 13.
**The aim was missed.** [server-speed.md](server-speed.md) has the first round.

## Method

A throw-away driver played booking's messages at three real servers: 8 connections, 0.7 batches a request, and a tenth of the requests away with 11 KB each.
It sends a seat step as a plain batch and looks nothing up in a map, so real nodes cost about half as much again.
Unless a figure says *quiet*, the three servers shared three cores of a loaded machine, where one build varied by a third. Shares are of the active's thread, in its profile.

| Quiet, closed loop, three runs | Requests/s, thousands | The active's thread, µs | A save: mean, p99 in ms |
|---|---|---|---|
| Before | 41, 96, 128 | 13.9, 9.5, 7.4 | |
| Part of the way through the changes below | 108, 180, 169 | 8.5, 5.0, 5.5 | 6.1, 3.7, 3.9; 12, 8, 9 |

At 100,000 a second the thread was still 93% busy, since a lighter load makes shorter passes. A save then took 7.5, 3.0 and 3.6 ms, against an aim of 1.5. Those phases began just after loading, on cold servers.

## Roofline

A batch needs two dependent misses, which overlap with those of other batches, and 1 KB read in order: 0.3 µs. An away request needs five rounds of misses, and 11 KB read and copied: 2.5 µs.
A pass of 50 requests needs ten reads, one write and two wake-ups: 45 µs. That is 1.4 µs a request.

## Each change

| Change | Its own gain |
|---|---|
| `Forecast` skips a short batch while the store has room. `GrowthBound` bounds what those can add | 10% of the thread to 0.8%. With a new object and a list's splice in each batch, 14% to 1.4%. Some of those misses come back at the apply |
| `SlotSets`, and decoding a record once | A batch, on one thread: 1,150 to 1,000 ns with warm caches, and 1,660 to 1,360 cold |
| Frames skip Netty's pipeline, `sendCopy` reuses its array, and no leak detection | With the row above, 4 KB allocated a request fell to 2.3. Leak detection was 1% |
| A history goes on with every change only from 2 KB, not 1 KB | Looking for one, 1.3% to under 0.7%. Sessions no longer fill 32 MB of the Java heap |
| Less inlining | See below |
| A new object's body is checked once, not at each of five passes; cell sizes need no search | Not timed apart |
| Neighbouring slots as one range, numbers read by the word, and no stores into old lists | A batch: 950 to 650 ns warm, and 1,360 to 1,000 cold |
| Small histories in a table with one place for each, not a linked map | 2.5% to under 1.5% |

**The wrong guess** was that an apply is all cache misses. With everything in the cache it took 1,000 ns, and cold only 400 more. That showed only in a microbenchmark, which should have come first.

**Merging slots into ranges brought a bug that damaged objects.** Two neighbours could swap sizes with no change to their range's, and so move a slot whose offset a long body had remembered.
The random twin test did not meet that. A range now ends at each such slot: `ObjectStoreTest.swappingNeighboursOfTwoSizes…`.

## Stalls

A watcher took the stack of any pass past 1.5 ms. On the loaded machine most fell in the seconds of a snapshot, and none took over 5 ms of CPU.

| Cause | Change |
|---|---|
| Deleting a snapshot of 200 to 400 MB held up a force for 21 to 26 ms, and forces for 45 ms in all | Freed 4 MiB at a time, the longest was 8.5 ms, against 4.6 and 7.7 with no deletion |
| A snapshot at 200 MiB/s, in bursts of up to 1 MB, on the thread that serves | `SnapshotPace` slows it to a fifth while the log is busy. Its effect on the p99 was not timed |
| Filling a log file with forced pieces of 1 MiB raised a force's p99 from 0.5 to 1.7 ms. Paced pieces of 512 KiB gave 0.8 | Pieces of 256 KiB, unless the log is catching up |
| `LockHistory` took 4 MB anew twice a second, and `KeptLocks` made two look-ups for each of 75,000 batches at once | Halves are reused, and a bit filter passes over most batches. Found by reading, and not timed |

The JVM's own pauses remain: 2 to 15 ms on a quiet active, and 7 to 50 on its mirrors.

## Compiling

C2's CPU in seconds, for loading and about 25 s of traffic.

| Options | Active | Mirror | A batch, warm, in ns |
|---|---|---|---|
| The JVM's own | 16 | 9.4 to 10.7 | 640 to 710 |
| `FreqInlineSize=100`, `InlineSmallCode=1000` | 6.1 to 8.6 | 3.4 to 4.5 | 715 to 775 |
| **180 and 1200** | 8.8 | 6.4 | 640 to 660 |
| `InlineSmallCode=1000` alone | | 6.8 | 685 to 695 |
| With `MaxInlineLevel=6` | | 6.3 | |
| With no uncommon traps too | 12.1 | 7.8 | |

The second row was used first, until the microbenchmark showed its cost. Without traps, discarded compilations fell from 126 to 17, but a mirror seemed a tenth slower.

## Not chosen

- **Applying a batch on arrival.** It moves work, and removes only the second decoding and look-up: about 0.15 µs a batch, or 2% of a saturated thread. It would take the apply of one force's batches, about 0.1 ms,
  out of a save. For that, every copy, grant, scan and backup would have to be held back, and a deposed active would have to undo or reload its store. This is an estimate from the profile; it was not built.
- **Reading sockets on another thread.** When the thread is full, a read brings many messages, and reads, polls and Netty together are 10% of it. A lighter load would pay three more wake-ups for each save.
- **A writer that stays awake** while the thread is saturated, so that it neither writes nor wakes anyone. Those are 6% of it in a closed loop, and 24% under a light load.
  It was built, and left out, since it needs a spare core and none was free to time it on.
- **A bookmark** in spare bits of the id table, at the first slot that an object's writes touch. It was built. Finding slots and fetching bodies fell from 5.7% to 2.2%, but a mirror with it took 2.57 µs against 2.67,
  and only because the changed fields came last. A stale bookmark would damage an object.

## What is left

A third of the thread goes to the tenth of the requests that are away: about 20 µs each, in the lock table and in fetching 13 scattered cells. Applying takes another third, and system calls a fifth.
Storing a session's objects side by side would cut the first. Beyond that the work must be split over threads.
