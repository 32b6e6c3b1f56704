# Early hand-offs

This builds rules 1 to 6 and 10 of [held-records.md](held-records.md), in another form than it planned. [protocol.md](../../docs/internals/protocol.md#early-hand-offs) has the rules as built.

## The problem

A lock that must move waited for a save at each hand-off. With one thread on each of 8 nodes, the save was over half of the 800 to 1,000 µs from one return to the next.
The targets for `hot --in-place 100` were 1,800 hand-offs a second with one thread on each node, and 20,000 sections with 25.

## The options

Only the last was built. The verdicts on the others are reasoning.

| Option | Verdict |
|---|---|
| The active applies held records, and each node keeps what is ahead of the save from its readers | The plan, and the earlier experiment. Copies, `through`, moments, pages, floors, lanes, renewals and snapshots would each need a new rule |
| The active applies them, and holds back all that it sends until the save, but for the grant | Plainly safe. But while one lock moves, every fetch and grant on the stripe waits for a disk |
| The grant brings the batches, and the heir's own wait on its node until those are saved | It needs no proof that they are accepted. But only one hand-off overlaps each save, and a turn's first thread waits with the lock |
| The grant brings the batches, and the stripe refuses the heir's along with them | A stripe forgets a refusal once its writer confirms it, and an heir may resend after that. It needs new saved state, and one node's race would fail another's sections |
| **The store stays at *saved*. The grant brings the batches, once they are proved to be accepted** | Chosen |

The node already hides its own unsaved batches from all but the threads that depend on them, and makes their releases, answers, outputs and other stripes wait. An inherited batch is one more of those.
So rules 3, 6 and 10 took no code, and the log's format is unchanged. The price is `SureBatches`, which must rule out every refusal ahead of time. The server stops if a batch that passed it is refused,
and the simulator would show that. In `hot`, 95 to 99% of the hand-offs were early.

- **Only contended locks are offered:** those whose grant is recalled before its first use. A mirror is asked only then, so other work pays one small entry for each unsaved batch.
- **The batches stay apart.** One merged batch for a turn would be cheaper, but the stream passes their stamps one by one. Taking in 25 costs about 40 µs.
- **On several stripes the writer first hears that its batches are held,** and then returns the lock. That is two hops more than on one stripe, and saves the disks' time.
  It needs none of the *bars* of [cheap-turns.md](cheap-turns.md), since a held batch that is proved cannot be turned away. Bars would save those two hops.
- **Readers wait for the save,** as does a lock whose last holder only read, and one behind a run, a speculation or a part.

## What each change gains

The processes changed the variant every 67 ms within a run, so noise hit all alike. There were 8 nodes on 16 cores of a quiet machine, and no mirror warmed up.
Cells are mean µs from return to return in three runs, after 32 s with 25 threads and 42 s with one. The variants are in commit `45ad1188e`.

| Variant | 1 thread | 25 threads | Kept |
|---|---|---|---|
| Waiting for the save | 956; 821; 997 | 2,480; 2,091; 2,444 | |
| That, and the return ignores the node's gap between writes | 1,028; 823; 1,068 | 2,425; 2,148; 2,340 | No |
| **A: early** | 590; 502; 593 | 2,132; 1,984; 2,117 | Yes |
| B: A, ignoring that gap | 568; 486; 601 | 2,134; 1,925; 2,156 | No |
| B, and the active polls while it awaits the mirror | 493; 432; 540 | 2,198; 1,898; 2,258 | No |
| **C: B, and the saved copies leave while the mirror is asked** | 523; 447; 545 | **1,972; 1,854; 2,073** | Yes |
| **D: C, and the next node wakes up to four threads** | **454; 420; 502** | 2,055; 1,931; 2,156 | For a lone thread |
| D, and the active polls | 467; 408; 497 | 2,174; 1,961; 2,254 | No |

So one thread on each node went from 1,000 to 1,220 hand-offs a second, to **1,990 to 2,380**. With 25 it went from 10,100 to 12,000 sections, to **12,100 to 13,500, which misses 20,000.**

- Four threads that wake early share their node's two cores with the thread that must take in the grant, and delay it by more than they save.
- Polling gains nothing on top of D. With 25 threads it lowered the share of early hand-offs to 81 to 90%, for a reason that we did not find.

Whole runs of the code as it was kept, against the commit before it, gave the following. The host was short of processors in the first pair.

| | Before | After |
|---|---|---|
| Three stripes, 1 thread, after only 12 s: hand-offs a second | 300; 362; 377 | 666; 674; 554 |
| `booking`, 64 threads: thousands a second | 121; 153; 148 | 136; 153; 158 |
| There: p99.9, ms | 28; 22; 20 | 135; 28; 21 |
| There: node CPU a request, µs | 92; 71; 70 | 102; 82; 75 |

So `booking` is no slower, but **its nodes took 7 to 15% more CPU in each pair.** We have not found why. A thread that stands by for a grant is one suspect.

## The floor

| Median µs, in the fastest run | 1 thread, D | 25 threads, C |
|---|---|---|
| The return reaches the active, behind its batches | 82 | 151 |
| The mirror's round trip, and the grant | 134 | 225 |
| The grant reaches the node | 104 | 148 |
| The batches are laid, and the first thread gets in | 22 | 118 |
| The sections | 44 | 894 |
| **In all** | **386** | **1,536** |

With one thread, four hops are five sixths of the time. With 25, 20,000 a second allows 1,250 µs, so the sections would have to take 24 µs each in place of 36.
The mean is also a fifth above the median, as it was before. Neither has to do with the save.

## Why a run's first 40 s were slow

There are two causes. These are requests a second with 25 threads before this work, in three runs each, of two commits with the same code for locks and saves. The mirrors' warm-up was turned off by a limit on direct memory just below what it needs.

| Seconds | With the mirrors' warm-up | Without |
|---|---|---|
| 2 to 11 | 2,183; 2,095; 2,162 | 2,701; 2,652; 2,176 |
| 11 to 20 | 4,160; 3,967; 3,965 | 6,530; 6,603; 5,559 |
| 20 to 29 | 6,171; 6,353; 6,408 | 9,985; 10,293; 9,100 |
| 29 to 38 | 7,414; 6,991; 8,895 | 11,833; 11,971; 11,121 |
| 47 to 56 | 12,786; 11,877; 11,033 | 12,974; 12,760; 11,637 |

- **The nodes compile** for a quarter of the first 20 s. Each runs only a few hundred sections a second, so that takes long.
- **The mirrors' warm-up cost 35 to 40%** while it lasted, which was 31 to 44 s. The servers used under 2 of their 8 cores, and the mirrors' pauses were 0.5 to 2% of the time.
  We guessed that a server's thread wakes on the warm-up's processor, and waits out a time slice of 2.8 ms. So the warm-up now yields.
  With a yield after every step, and the mix of variants above, seconds 22 to 32 served 9,200, 9,579 and 11,338, against 9,209, 11,360 and 10,139 with no warm-up.
  The code yields at most every 50 µs, and not for the rest of a tick once the processors are full.

## What a power cut costs

A node that has relied on a lost batch expires a whole lease later, and all its open sections throw. Until then no lock that it may hold is granted. It could leave at once instead, which is not built.

## Checks

The model now keeps copies at the saved state, has the grant bring the held batches, and may turn a batch away. It finds no violation in 10,141,645 states, or in 9,141,951 with turning away.
It catches three more unsafe readings. One shows that on several stripes the *writer* relies on its held batch too, since it could otherwise resend that with no lock.

About 2,000 random seeds had some 10,000 early hand-offs of batches that the checker follows, and 76 nodes that saw a lost batch. None failed.
Power cuts that were only aimed at a hand-off reached no such loss in 350 seeds, so a fault now jams the disks as a lock is offered, and then cuts the power. `HandOffSabotageTest` breaks twelve rules in turn.
