# Simulating several stripes

## The problem

With one stripe, a node's single ordered stream keeps most promises by construction. With several,
they rest on stamps, votes and questions between stripes. A throw-away model had found dozens of
plausible readings of those rules that fail, some in under 1 seed in 50,000.

## What the checker knows

| Option | |
|---|---|
| Order all batches by their stamps, and compare each read with that order | Not built. It would take the protocol's word for the very thing under test |
| **Keep to markers: a thread must see all that the writer of anything it has seen had seen** | Chosen. It needed no change for several stripes |

Leases, expiries, excuses and forced disks are now counted for each stripe. Four checks are new, because
one stripe could not have failed them:

- A lock orders its next holder after all that the last had seen, even if that one wrote nothing.
  Only the node knows of such a release, so this holds while the node has its lease there.
- A snapshot shows every change that was known to be saved before it began.
- An unlocked reader of one object of a shipped transfer sees the rest. The caller reads the hot object
  last: reading it first raised the caller's floor, and hid an answer that brought no stamp.
- A *bystander*, which needs one stripe, is served within 2 s while that stripe is well.

## Bugs found

| Where | What | Found by |
|---|---|---|
| Node | A moment that was pinned at a later stamp never looked again at the copy that now suited it, and its thread slept for good | `PROGRESS`, 4 of 1,500 seeds |
| Node | A read could be handed another object's slots | `APPLIED_ONCE`, 1 of 2,500; real processes met it first |
| Node | After an expiry on one stripe, a node did nothing until every stripe had answered | The bystander, about 1 in 200 |
| Node | A call that was set aside behind a refused batch kept that batch's objects pinned for good. This needs only one stripe | `DRAINS`, 1 of 1,000 |
| Node | A thread with an unknown outcome went on reading by the lock-free path, and its call's moment was then restarted half way | `MOMENT_IS_ONE_STATE`, 1 of 12,000 |
| Node | A section whose lock had expired on one stripe was told of a conflict on another, which the lock's next holder had caused | `NO_FAILURE_WITHOUT_CAUSE`, 1 of 12,000 |
| Node | A holder let go of a shipped section's inner lock once its last run was saved. An older batch under that lock, on another stripe, was still unsaved, and the next holder overwrote it | `ONE_WRITER`, 1 of 64,000 |
| Node | A copy that one stripe sent before a garbage cycle arrived after the node had reported to another. What it referred to there was freed | `KEEPS_LIVE_OBJECTS`, 1 of 14,000 |
| Node | A reader saw its node's unsaved batch through an inner lock. The batch was saved, but the outer read lock left without its stamp | `ACQUIRER_SEES_EARLIER_RELEASES`, 1 of 504,000 |
| Node | The same, with the batch still unsaved at the release. It now pins the read lock against writers. Handing it on as a dependency would have made other readers wait for it | `ACQUIRER_SEES_EARLIER_RELEASES`, 4 of 504,000 |
| Stripe | An expired caller was told so just ahead of its run's answer. It threw, yet the call took effect | `CALLED_ONCE`, 1 of 3,000 |
| Stripe | A new active was polled about garbage before it could reach the leader, and collection stopped for good | `FREES_GARBAGE`, 14 of 300 |
| Stripe | A deposed active granted the lock of an object that was created, and claimed, under its successor. The asker had read the id on another stripe. Grants now wait while a shown stamp is above the saved ceiling | `ONE_WRITER`, 2 of 504,000 |
| Stripe | A deposed active opened a snapshot, which missed a change that its successor had saved. This needs only one stripe. Opening now waits for a mirror, which costs one save | `NO_STALE_SERVICE`, 1 of 504,000 |
| Checker | A node rightly gave up on a batch during a lapse, and its lease came back 28 µs before the thread threw. The check now asks whether the lease was lapsed at any time since the call's limit passed | `NO_FAILURE_WITHOUT_CAUSE`, 1 of 504,000 |
| Stripe | A stripe granted locks that it did not own | `ONE_WRITER`, when a simulated node ran before it knew the stripes |

Three findings stand, and the checker excuses them:

- A batch that meets an undecided part is held back with all that its node sends next. So an outage of
  one stripe can stall that node on another.
- A node that has expired on a stripe cannot rejoin it while one of its parts there is undecided.
- A lock that was just released counts as in use until the batches that keep it on its node are saved,
  so another node's attempt on it may fail while no thread is inside.

## How strong the random runs are

We cut single calls out of the cores, and ran up to 200 seeds on two stripes.

| Cut | First seed to fail |
|---|---|
| The wait for a dependency on another stripe | 0 |
| An answer's stamp | 2; none while callers read the hot object first |
| Holding back a batch | 7 |
| Barring a part that is asked about | 8 |
| The wait of a copy that comes with a grant, or unasked | 16, 25 |
| The resolver's highest vote | 30 |
| The wait to publish over the node's own part | 61 |
| The clock's jump to an outcome | 123 |
| Showing the highest stamp; the wait behind the node's own vote; a part's hold on its locks | None. Each has a story that fails |
| A past read's wait for a part; the caller's floor in a body | None, and no story fails. We suspect that other rules cover most of their cases |

## Speed

Most of a run is idle servers' ticks and pings, and three stripes have three times as many. So in most
seeds servers tick every 20 or 50 ms, as under load, and an expired node is forgotten within 4 s. On one
stripe that took a seed from 55,000 events to 35,000.

| Option, on 2 to 4 stripes | Events a seed |
|---|---|
| Garbage in half of the seeds, always with 5 ms ticks | 107,000 |
| **Garbage in a third, mostly with 20 ms ticks** | 76,000 |
| Stripes of one server | Not built. They have no deposed active |

Running an idle process's tick with no event of its own was tried and taken out: it moved the phase
of ticks, on which two stories turned out to depend.

5,000 seeds took 670 s of processor time on a busy machine, with JDK 25: 7.5 seeds a core-second.

## The misreadings

Stories carry the model's names as tags. `StripesSabotageTest` cuts 19 safeguards, and each
makes its story fail. These have no story of their own:

| Names | Why |
|---|---|
| L-mergeopen, L-mergelocks, L-mergefate, L-mergelease, L-mergepipe, L-mergerun, L-mergeride, L-mergefloor | No batch is merged. A thread waits before it publishes |
| S-close, S-reask | Only the hot lock's stripe claims and declines a call. The price is that a caller that is cut off from that stripe keeps its locks |
| S-unsaved, S-twice | They concern the hot lock's stripe alone, whose code is that of one stripe |
| S-create | Left to the seeds, which ship new objects |

Three are what this design does on purpose, and their stories show that it is safe. A node folds a
batch in at its votes (L-foldvote), and a part takes its batch's stamp (L-commitstamp), since nothing
else changes an object while a part is undecided. For the same reason no answer can come between two
parts (L-followlate).

## The two large sweeps

| Commit | Seeds on 2 to 4 stripes | Failed | Seeds on one | Failed |
|---|---|---|---|---|
| `e19447d9` | 504,000 | 20, from the causes above and in [stripes-garbage.md](stripes-garbage.md) | | |
| `8e6c94fb` | 502,200 | 4 | 37,200 | 2 |

Of the last six, only the first below is fixed.

| Seeds | What happens | Cause |
|---|---|---|
| 3538533 | A thread is told that a new object does not exist | It got the reference from another thread of its node, so its floor did not cover the creation, and a deposed active answered. A fetch now waits for the ceiling, as a grant does |
| 3339395 | A quiet read succeeds where taking the lock would have waited, just as a suspended node resumes | Not found |
| 3361971, 3476576 | A call times out with no excuse | Not found |
| 3009909, 3032160, on one stripe | `tryLock` fails on a lock that no thread holds | Probably a reader's pin, which that commit brought to inner locks on one stripe |

The checker's excuse for a timeout does not check how long the lease had lapsed, so it could miss one that comes too soon.
