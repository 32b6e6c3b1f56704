# Shipping a section: the node and the stripe

[Outlining and guards](outlining-and-guards.md) has the agent's half.

## The problem

A plain lock moves once in two round trips: 264 times a second on real machines, where the busiest seat map needs 1,650.
`@Delegated` is fast, but needs a mark, and saves the caller's writes first, which splits a batch.

## Options

A model gave these p99s of `booking`, in ms, at 136,000 requests/s on 200 nodes. It has no limit on CPU or packets.

| Round trip, ms | 0.2 | 0.75 | 1.5 | Why not |
|---|---|---|---|---|
| The lock moves | 27 | 141 | 313 | |
| `@Delegated` | 2.3 | 5.8 | 10.5 | Two batches |
| **Ship the section with its caller's drafts** | 1.7 | 4.8 | 8.9 | Chosen |
| Pass the lock on before the save | 1.7 | 30 | 91 | Turns cannot overlap, and threads would see unsaved changes |
| The same, from node to node | 1.7 | 4.8 | 30 | The same |
| Optimistic sections, with random seats and counters as deltas | 1.7 | 4.8 | 8.9 | "First free seat" and id counters truly conflict: 30, 139 and 323 |
| Run the body on the server | 1.7 | 4.6 | 8.6 | A second implementation of collections and strings, for 4% |

A prototype then served plain `hot` at 196,000/s on 200 nodes, where the moving lock served 2,064. It forwarded every offer, carried no new
objects, checked no lost updates, and ran a whole run again when one call failed.

## Decisions

These were reasoned, and checked in the simulator. The rejected options were not built.

| Question | Choice | Rejected |
|---|---|---|
| Who knows that a lock is hot? | The stripe, from the offers. A cold offer is the lock request, and its decline rides with the grant | Always forward: five getters on a cold lock take 15 round trips in place of 2. Tell nodes first: one more round trip for each node and lock |
| How do new objects travel? | In a batch of their own, just ahead of the offer. Nothing refers to them yet, so no block is split. The stripe holds the call until that is saved | Inside the call. That saves a round trip, but two nodes then have an unsaved image of one object, and each would go on reading it after the other had saved and changed it |
| Lost updates | Each draft carries its base. The holder checks it as the stripe would, and the run has bases of its own from there | Pass the bases on to the stripe: one racing caller would fail a whole run |
| Undoing one call | Each edit keeps the values that the present call has replaced | Marks, as for `atomically`: they copy every step of the run for each call. Running all again: quadratic |
| A missing inner lock | A strand of its own queues for it, and hands it to the next try | Ask, and try again at the grant: a lock that others want has left again by then |
| What to send along | Inputs, drafted objects, and their references to the types that a holder had to fetch | Learning paths of slots fails on collections. All neighbours is a kilobyte for each seat |
| No effect | A trap, or a run that only read saved state, is answered with no record. A call is forwarded once, so nothing can contradict that | A saved answer: a round trip more |
| A holder that stalls | Its hot locks go to their next callers, for one node in 10 s at most | Moving at each stall: each new holder is slow until it has compiled the section, so the lock would never settle |

For several stripes, an offer names the caller's locks and highest stamp where a stripe can read them, and has ids but no copies. A holder
that lacks a copy fetches it while other calls go on. Answers with no record would then need one, if a call could be forwarded twice.

## Wrong guesses

- **That the caller needs only the result.** Its node hears of the section's writes as another node's. A second write to the cart after the
  section was then a lost update. So the answer lists the slots written.
- **That any slow answer is a stall.** The first call of each section loads classes. Three of those moved the lock away from a healthy holder,
  and failed 5 of `ShippingIT`'s cases. A stall now has to hold up four calls at once.
- **That four late answers are a stall.** A saturated holder's answers are all late. In each of three runs of `hot` the rate dipped for two seconds, with a p99 of
  85 to 510 ms, which fits a move to a node that had not compiled the section. A stall is now 50 ms in which the holder answers nothing. The rule's gain is not measured.
- **That `chaos` shipped its new transfers.** Its count was above zero, but those were atomics: the transfer called a class outside the named packages, and trapped.
  A run of 25 s now ships 8,800 sections, where it shipped about 800.
- **That every offer from afar shows contention.** One that found the lock on no node counted too. So a thread that took a free lock made
  its first waiter's offer hot, if that came within a second. Only offers that find the lock on another node count now.
- **That operators would see the executor's wait.** They saw "delegated calls" on the holder, with no stack, and no cycle through the caller's
  locks. The caller now counts as waiting from its offer until the call has run, with no gap after a decline. An executor's waits are left out.
- **That an answer ends the doubt.** A caller that expired while it fetched a result said so, but its outer release then threw that the work was dropped.
  The section's failure is now that first exception.

## What is left

The check on lost updates does not join the caller's reads to the section's writes, nor the section's reads to the caller's later writes.
That needs each read's id and stamp in the call, and a new kind of premise for the stripe to judge. Sending such sections back
would be simpler, but would hit every `if (map.hasRoom()) synchronized (map)`.

## Measured

`./oneheap bench hot --threads 400 --seconds 4 --warm-up 12 --server-cpus 0-7 --node-cpus 8-19`, on a quiet machine with 32 cores. The runs alternated.
The plain ones still had the second rule for stalls, and each shows its dip. The warm-up was short: the nodes compiled for 11 to 21% of the time.

| | Requests/s | p99, ms | Bytes a request | Hand-offs/s |
|---|---|---|---|---|
| Plain, shipped | 156,000; 150,000; 84,000 | 42; 56; 152 | 333 to 338 | 0 |
| `@Delegated` | 122,000; 184,000; 176,000 | 52; 39; 39 | 223 | 0 |

So plain code was not shown to match `@Delegated`, and neither reached 400,000. The holder has not been profiled.

In a small `booking` on four nodes, 3,192 of 4,416 offered seat steps were shipped. The rest found their train cold. The holder had to fetch in 25.
