# Stamps and floors

## The problem

With one stripe a node hears everything on one ordered connection, so a grant can never overtake an
invalidation. With several, a thread can take a lock from stripe A, or read half of a batch there,
while the invalidation of the other half is still on its way from B.

## The choices

**A floor for each thread, not for the node.** One floor for the node would give exactly the order of one
stripe. But it rises with every frame, so on a busy node every cached read would wait for a round trip.

**Counters, not clocks with time in them.** A stripe's stamps then mean the same in the simulator, after a pause
and on one stripe, where they are as before. The price is that `through` does not move by itself, and that
a stamp says nothing of age. So a moment starts no lower than what came with the latest renewals.

**A moment is a range until it is pinned.** It starts at the floor and can take any stamp up to the lowest
`through` of the stripes that it has shown. The options were:

| Open at | Why not |
|---|---|
| The node's highest stamp | Every call on a busy node would wait for every stripe that it reads |
| The lowest `through` | One idle or dead stripe drags it back. The ring of recent changes then reaches too far, and pins moments for no reason |
| The floor, and pin when a newer copy comes | A call that meets an object which another thread has just made would throw |

So a moment waits for the stripes that it has shown, once. If the object has changed again by then, the moment
is pinned, or a hot object could keep it waiting for ever.

**The lock-free path gains one test**, of the object's stripe in the thread's set of checked stripes. A rise of the
floor empties the set. A flag for "all stripes have caught up" would have cost nothing, but is seldom true under
load, and does not say which stripes a moment has shown.

**A lock has two stamps on a node.** Readers raise only the one that writers take. Otherwise a popular map entry
would pass every thread's floor to every other.

**Tasks share one floor.** An entry for each task would cost a weak reference at each hand-over. A thread that ends a wait
for another takes the node's highest stamp. We did not do that at a local volatile read or lock, where a call also starts a new
moment: a loop over those could then wait for a round trip in each round.

## What floors cost

Reads that waited for a stripe, for each request. Two nodes of 16 threads in a closed loop, 5,000 sessions. The
machine was overloaded, so only the counts mean anything.

| Workload | Stripes | Waits | After the thread's own batch | After a renewal | Other |
|---|---|---|---|---|---|
| `booking` | 4 | 0.31 | | | |
| `booking` | 8 | 0.46 | 90% | 8% | 1% |
| `day` | 4 | 0.38 | 79% | 19% | 2% |
| `day` | 8 | 0.50 | 92% | 7% | 1% |

We expected grants to be the cause, and planned to ask a waiter's other stripes for `through` at each grant. They are among
the "other", so we left that out. Renewals cause a fixed number of waits each second, and their share falls with the rate.

Nearly every wait was the first look-up after a write: the thread's floor was then the newest stamp on the node.
[stripes-trips.md](stripes-trips.md) says how most of them were removed.

A cached read of a field, in a call that goes round 64 objects in a local array, takes 4.5 ns of CPU time on one stripe and 4.8 ns on
four. It allocates nothing.

## What the simulator found

- A part is folded in at a stamp that is not the stream's. That put the ring of recent changes out of order, its search stopped
  early, and a moment moved on over a change.
- Pinning can raise a moment's stamp so far that the copy suits after all. The read then waited for a stamp that had already come.
- A moment that opened while one stripe's lease had lapsed cannot tell how old that stripe's past versions are. See below.

## A moment that opens without a lease

At first such a moment was lost when it needed an old version from that stripe, and the simulator's checker excused that. Chaos on four
stripes then showed a call that threw 4.3 s into a cut, long before the timeout. Any failover longer than a lease could do the same.

| Option | Verdict |
|---|---|
| Open no moment until every lease is good | One stripe that is down stalls every call, against `spared` |
| Start a new moment when the stripe is back | Tears the call |
| Have the cut-off side jump its stamps ahead | The other side must do the same, so only clocks with time in them work |
| Have servers date their past, and lose only a moment that is really too old | Still throws after some failovers, and a restarted server has no dates |
| **Wait for the lease, and read the version at the moment's stamp** | Chosen |

That version is always part of one state, with all that the thread has seen. It is recent too, provided that the absent stripe's stamps have
reached the others, which every node's renewals see to. They do not if the writer and all its readers are dead or cut off from those others. `recent` now says so.
A script shows it: cut two nodes off from stripe 0 and a writer off from stripe 1, wait a lease, and change what a call has read on stripe 1.
The checker's test of `recent` is unchanged, so it would report that case, and its excuse for the loss is gone. 6,000 seeds on two to four stripes pass.
