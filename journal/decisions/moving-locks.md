# Locks that move between nodes

[cheap-turns.md](cheap-turns.md) supersedes the choice of spinning over yielding.

## The problem

On `baseline`, plain `hot` made about 350 hand-offs a second whatever the number of nodes. With 8
threads each, 8 nodes served 3,391 requests a second and 200 served 2,534 and 2,963. So it did not
collapse: the stripe already had one queue, one recall for each holder, the recall in the grant's
frame, and returns that ride behind batches. But a hand-off took 2.3 to 3 ms.

A hand-off is a turn and then a save, one after the other. To see each, the nodes timed their turns,
and changed the variant every 0.5 or 0.7 s within one run, so that noise hit all variants alike.
The variants are in commit `c788fdb`. Figures are for 8 nodes of 25 threads on 32-core EPYC
virtual machines.

## Waking a turn

| Variant | Turn, µs: busy machine | quiet, slower machine |
|---|---|---|
| Each thread wakes the next as it leaves | 1,597; 1,820 | 2,191 |
| The grant wakes all 25 | 1,517 | 1,764 |
| All 25, and they spin | 1,716 | |
| The next 4 are kept awake, and spin for 100 µs | 875; 729 | 1,219 |
| The same, yielding in place of spinning | 704 | 1,117 |
| The same, and a free lock goes to any of the 4 | | 1,038 |
| The next 2, 4 or 8, and the turn's batches leave together | 637, 507 (and once 1,012), 696 | |

- **Wrong guess:** that waking all at once would overlap the wake-ups. They met at the lock, went
  back to sleep, and were woken in a row after all. The sections themselves add up to 200 to 500 µs.
- We keep 4 awake, in any order. They spin: yielding was a little better here, but we expect it to
  cost a thread a whole time slice when the processors are full. That was not measured.
- Batches that leave one by one start a save, which the last of them then waits behind. The last
  acknowledgement took 1,800 to 2,000 µs on the quiet machine, where a lone save took 890. So a
  turn's batches now wait for its end, or for 1 ms.

Side by side on the busy machine, these steps gave 16,043 and 19,421 requests a second, then 14,349
and 15,476 without them, then 13,357 and 14,360 with them. That is too noisy to show a gain; the
timed turns above are the evidence. A later run of `210a39d`, with a longer warm-up and the other
work on the node and the server, gave 25,036, 25,396 and 22,971, with p99 of 14 to 21 ms. In the
same run `booking --plain` gave 157,941 with p99 of 8.7 ms, and with 64 threads 183,226 and 17 ms.

## Longer turns

A node could keep the lock while its threads come straight back for it, and move it only every 5 ms.
We built that, with no timer: the turn stayed open while any such thread was still in its release.

| | Requests/s: busy | quiet | A round of 8 nodes, ms: busy |
|---|---|---|---|
| Turns of the threads that wait | 11,628; 12,360 | 7,791; 8,092 | 17 |
| Turns of 5 ms | 16,629; 15,472 | 9,349; 10,294 | 53 |
| Turns of 10 ms | 17,091 | 10,351 | 93 |
| Short turns whose batches leave together (an earlier run) | 17,000 | | 12 |

It gains a third, only in closed loops, and triples the longest wait. Gathering the batches gained as
much and shortened the wait, so long turns were dropped. Neither can pass what the threads of one
node manage with no hand-off at all, which was 14,720 a second on the quiet machine.

## Passing a lock on before its batches are saved

This would take the save out of the hand-off, and is the only way that we see well past 30,000
requests a second on these machines: a turn of 500 µs and two hops would give about 38,000. It was not built.

The next holder would read another node's unsaved batch, which `clean` rules out. If that node then
died with the active, the reader's release would have to throw, which `quiet` rules out. To keep
`quiet`, each holder would have to carry its predecessors' batches and resend them in their name,
and the log would need dependencies between nodes. `@Delegated` gets more, and bends no promise.

## Guessing who is next

In `booking`, a visit to a session cost two recalls, and the home node's next thread slept through
the second. A node now scores each lock from -1 to 2: a point for reusing the grant, one off for a
recall. At 2 it lends the lock, and at -1 it returns the lock with the release.

- The first design had the lender simply ask again. A request that no thread waits for can stand
  between two readers, and deadlock a program that has no writer. So a lender recalls nothing, and
  loses its place to anyone.
- A node that always returns a lock never sees it reused, so it would never learn that the lock has
  come to rest. It therefore returns early only if one of its copies was outdated.

| `booking --plain`, one run each | Requests/s | Bytes | Node µs | Server µs |
|---|---|---|---|---|
| Busy machine, before | 77,290 | 1,303 | 117 | 40 |
| With loans, early returns and [patches](refreshing-copies.md) | 95,141 | 1,099 | 99 | 38 |
| Quiet machine, all three switched off | 74,603 | 1,284 | 145 | 39 |
| Switched on | 73,761 | 1,072 | 148 | 40 |

So the bytes fall by a sixth, and a gain in throughput is not shown: the nodes were short of CPU for
other reasons. The scenario tests show the messages that are saved.

## Not following what left with the lock

The next holder's first batch invalidates the last holder's copies. We tried ending that as the
return is acknowledged, in the same frame. With 200 nodes at 2,000 requests a second it changed
nothing (1,975 against 2,014 µs of node CPU a request, and 718 against 722 bytes), and it makes a
node fetch what it has just written. It was dropped.

## Two hundred nodes

A node gets under two turns a second, so its code is cold in every sense. After 15 s of warm-up the
compilers still took most of the 12 cores, and the closed loop made 932 and 1,162 requests a second.
After 40 s it made 4,979 and 3,185 on the busy machine, and each node had at least 0.95 of its
share. At 2,000 offered, p99 was 274 ms, against the baseline's 532 on a quiet one.
