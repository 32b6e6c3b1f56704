# Simulating the whole system

## The problem

The promises fail only in rare orders of events, and a run on real processes meets few of those and
cannot repeat one. The target was 200,000 seeds in 10 minutes on 16 cores, or 48 ms a seed.

## How the checker knows the truth

| Option | |
|---|---|
| Read the saved log from the servers | Not built. It would take the servers' word for what is saved, and need a hook in the product |
| Search for a legal order of each history | Not built. It is slow, and says little about where the fault is |
| **Make every value name its batch** | Chosen |

A write stores its batch's marker and remembers the version that it read. Each check is then a
comparison, made at the step that breaks it. A batch counts as saved from the moment that any
thread was entitled to believe so. At that moment its marker must have been forced on two disks,
which the checker finds by searching the bytes written, with no knowledge of the format.

Three of its first alarms were its own faults. It took the lock-free path when it should have
repeated a blocked read. It missed markers that the log splits across two files. And it missed that
a restarted server may force what its last process wrote.

## Bugs found

| Where | What | Found by |
|---|---|---|
| Node | A thread that had seen part of a batch which was then refused went on to read the rest as it was before. It could also see a later batch laid over the gap: a list that never existed. It learned only at its release. Now its next such read throws | The first full run: 18 of 3,000 seeds failed, two of them by the checker's fault |
| Node | Undoing an atomic stretch dropped what hides such objects from the lock-free path | Suspected on reading, then 1 of 3,000 seeds |
| Node | `acquireUnlessUsed` was not woken when a local reader slipped into the lock. It then waited for a thread, and deadlocked with it | `PROGRESS`, 1 of 15,000 seeds |
| Node | The fencing token of an object that was never shared fell to 0 after an expiry and an eviction | Suspected while writing the token check, and shown by a story. No seed found it |
| Server | A deposed active's tables stayed reachable until the next record was applied | `DRAINS`, 1 of 10,000 seeds |

Each of the node's is now a story. The seeds found nothing in `store` or `replication`.

## How strong the random runs are

With fencing cut out, the first version passed 1,000 seeds. It had only 177 sections ended by an
expiry in 10,000 seeds, because a node is seldom inside a lock when a fault strikes, and runs ended
before long faults did. Aiming faults at threads inside locks, and letting faults run their course,
gave 943, and the cut was caught.

We then cut 28 single calls out of the cores, one at a time, and ran up to 1,000 seeds on each. 23
were caught, all by seed 148. The other five:

| Cut | Why no seed failed |
|---|---|
| Telling an expired node of refusals that it missed | Too rare. It is now a story |
| The invalidation that answers a dropped copy | A real gap at 1,000 seeds: the race needs a cache that evicts an object and then keeps it. Cache sizes now vary more, but this cut was not run again |
| Not counting a stalled log's time against leases | Nodes that can be heard are not silent, so it changes no outcome that we check |
| A thread's wait for a batch that it gave up on | The lapsed lease holds the thread until the welcome, which settles the batch |
| The active's own force, in counting what is saved | It applies only what it has forced, so the rule is kept twice |

## Speed

An idle simulated second is mostly timers, so threads doze and work flat out only around faults.
25,000 seeds took 64 s on 10 threads, or 26 ms a seed, on a busy machine.

The tests load the product ten times over. On two cores of a loaded machine they took 158 s with
the optimizing compiler and 55 s without, so they run without it.

## The misreadings

A throw-away model of the design listed plausible misreadings of its rules, each of which broke a
promise or was suspected to. Those that apply are stories, tagged with these names. With one stripe
the ordered stream makes the rules on stamps hold by construction, so several stories have a twin on
several stripes.

| Name | The misreading |
|---|---|
| L-cascade | A refusal spares a dependent batch that had already left |
| L-locked | Any thread with a lock sees the node's unsaved batches |
| L-overlay | An unsaved batch is laid over a version that contains it |
| L-ownsaved | A copy fetched beside the node's own batch never takes that batch in |
| L-version | The node's own batch makes a recheck say "unchanged" |
| L-tie | A new stamp may equal the last |
| L-answer | An answer is not invalidated by a change that was under way |
| L-resendcap | A copy under a resent batch counts as good up to the resend |
| L-local, L-unwind | A release, or one that threw, does not order the next local thread |
| L-cover | A lock leaves ahead of batches that it followed through other locks |
| L-unknown | A forgotten lock orders nothing |
| L-outer, L-return | A grant leaves while an inner release, or one that only read, still waits |
| L-ridestamp | A return does not bring the batch that it rides behind |
| L-riderefused | A lock passes on behind a refusal that is not saved |
| L-crossing | Returning a read grant cancels the write grant that crossed it |
| L-join | A node gets a lock before its join is saved |
| L-timeout, L-owed | After an unknown outcome a thread reads, or releases, without waiting for it |
| L-expiring | A node is heard until its expiry is saved |
| L-readonly | A release that only read orders later holders though its node expires. With one stripe it does |
| L-rejoin | An expired node keeps its copies |
| L-idle, L-inuse | A check-in leaves out idle grants, or those with unacknowledged releases |
| L-keep | A stripe keeps a grant that a check-in leaves out |
| L-oldconn, L-oldcheckin | A stripe acts on a late message, or check-in, from an old connection |
| L-resendlater | Undeclared locks are freed ahead of the resends |
| L-sameview | Copies stay followed across connections to one active |
| L-taken, L-declared, L-asof | A lock that is taken back, declared or freed misses a batch |
| L-readpass | A declared read grant passes on before every node has checked in |

Those that concern several stripes or calls are in [stripes-simulator.md](stripes-simulator.md).

## The long run

200,000 seeds on `8d17d09` took 769 s on 12 threads. Seeds 10720, 45097 and 49767 failed the drain
check, and no seed broke a promise. In those three, garbage cycles ran in step with the node's tick,
so a pass over the cache was under way at every sample. The pass kept a list of the cache's own three
queues, which the census counted as a collection that never empties. The field is gone, and the
check is unchanged.

On `130cf81`, after the last fix, none of 200,000 seeds failed (520 s on 22 threads).

## Two faults of the harness

The story of an offer on a cold lock began to see one `acquire` too many. Any frame that reaches the caller before its grant carries the decline along,
and the caller then asks for the lock itself. The story began at a tick to avoid that, but an idle stripe now answers renewals just after a tick.
It now waits for a renewal's answer first, with the same assertions. A second story shows that an early decline costs one message and no round trip.
The node cannot simply count a decline as its request: the stripe queues nothing for an offer that came just before the node gave the lock back.

Two seeds stuck because a rollback gave a re-created spare the disk of the removed stripe, which a server rightly refuses. A spare is now backed up when it is created anew.

## A removed stripe that lost a moved server

Seed 34 stuck, and was first taken for a server that had not heard of a new address. In fact all had, and the stripe was then removed.
Its servers went back to the addresses in their settings, so the moved one never heard of the removal. They now keep those of the last list that named their stripe.

## A speculation that slept through its copy

In seed 241 on three stripes, a speculation's copy was evicted as it came, and another thread asked for it again first.
The speculation then waited for that fetch, which did not know to wake it. It now waits only for its own.
