# Hot locks: across stripes, and on their holder

## The problem

On 200 nodes and 4 stripes, `day` served 54,000 of 136,500 requests a second, with half of all threads waiting for a seat. The busiest map needs 1,650 sections a second,
with round trips of 4 to 30 ms. On one machine, `hot` seemed to have regressed.

A speculation across stripes takes 4 round trips, counting a save as one, and has no serial step. A shipped section takes 5, plus its wait for the last run.
One run of up to 512 calls is under way at a time, so at 30 ms a lock can pass about 5,000 a second.

## Across stripes

`SeatRush` runs one seat map on the simulator's clock, with 150 µs for a body and no other cost of CPU. Each figure is one seed. Changes in one row were not measured apart.

| Change | Setting | Before | After |
|---|---|---|---|
| Pass a call only if its stripe is silent. Each run raised the floor, so a passed call never got ready | 100 nodes, 20 ms, one stripe 25 ms slower | 270 to 830 a second, p99 2 s | 920, p99 0.43 s |
| The active decides rests. A first run is on an old copy, so each node had given up by itself | 100 nodes, 10 ms | No speculation saved | Still none |
| Drop a lender from the lock's queue. It had blocked every speculation for good | The same | p50 85 ms, p99 150 | p50 43, p99 210 |
| Review only the head of the queue; drain for 1 s; fill a run past 5 ms; pass the holder's own threads; offer again after a late copy | 2,400 threads, 8 stripes, 30 ms, 1% loss | Falls to 8 a second | 780 to 1,500 |
| Move a lock to one caller at a time | The same at 20 ms | Falls to 370 | 760 to 1,550 |

Not measured at all: a lock with a queue is hot at any rate; a holder fetches a session without its neighbours once the section is known.

With the first three rows, and other work on nodes and servers, the 200 nodes served 134,000 of 136,500. On 8 stripes the busiest lock still ended up rotating, which the last two rows answer.

## The holder

A body of `hot` took the node's mutex about ten times, since an object under an unsaved run has no lock-free copy. A run now keeps the versions that the engine gave it.
With that came three trims: a result no longer has every later run laid out again, a receipt lists no writes that nobody needs, and a burst of calls leaves with its last.

`bench hot --seconds 4 --warm-up 14`, three alternating runs on a quiet host, in thousands a second:

| Threads on each of 8 nodes | Before | After | p99 after, ms |
|---|---|---|---|
| 25 | 51 / 50 / 53 | 59 / 57 / 63 | 10 / 10 / 9 |
| 64 | 66 / 62 / 72 | 84 / 82 / 98 | 15 / 16 / 14 |
| 128 | 83 / 91 / 103 | 138 / 135 / 156 | 17 / 20 / 14 |
| 64, `--in-place 1` | 14 / 15 / 20 | 19 / 18 / 22 | 120 / 98 / 99 |

So twice Hazelcast is missed, and so is 80% with 1% in place.

## Wrong guesses

- **That `hot` had become slower.** Once warm it served 43 / 63 / 52 thousand, against 38 / 38 / 51 at 6a3c0785. Only the first 5 s were slower, with hand-offs and compiling. That fits the end of a rest, so a crowded lock now has no trial.
- **That sending calls to a lock's next holder would cure `--in-place`.** The lock makes only 100 hand-offs a second, and nodes compile for a quarter of the time, since each is a holder in turn.
  It also made every offer a request whenever a slow node headed the queue.
- **That the resolver's 100 ms aborted runs.** Counts on real machines showed no such abort. The runs were refused for one call's conflict.
- **That a holder needs no neighbours.** Each call from a node that had not learnt its section then waited for a fetch.

## What is left

- One call's conflict refuses its whole run, which declines all its calls. On several stripes they now come back after random pauses, so that few take the lock with it. That was run only in the simulator. The holder has [since learnt to find that call](../bugs/one-conflict-fails-whole-run.md).
- Each move of a busy lock costs about a second on a slow network, and each caller that gives up makes one.
- A holder could keep a recalled lock for a few saves while calls flow. On paper that gives `--in-place 1` about 70%.
- Refusals during a check-in count towards a rest, so busy locks ship for 4 s after a failover, and crowded ones for longer.
