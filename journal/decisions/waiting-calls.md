# Waiting never fails a call

It supersedes the timers and retry rules of [delegation.md](delegation.md) and [hot-locks.md](hot-locks.md). [The manual](../../server/stripe/src/main/java/io/oneheap/stripe/delegation/package-info.java) has today's rules.

## The problem

On 200 real nodes, most stalls of seconds began at the busiest seat map. The stripe passed every offer on at once, and the holder declined each that had waited for 1 s.
So an overloaded holder spent its time on calls that it never ran: it served 950 of 6,000 offers a second, and calls took up to 57 s.
A caller could tell why it was declined only from its call's age. One stripe's outage so put 172 nodes in the queue of a lock on another stripe, which took 48 s to drain.

The simulator shows both. With 200 nodes of 16 threads, four stripes, round trips of 20 ms and bodies of 0.6 ms, the lock could serve 1,667 calls a second.
It served 770 to 1,190, and declined about 1,500. An outage of 4 s on another stripe made 186 nodes ask for it.

## Decisions

| Question | Choice | Rejected, and not built |
|---|---|---|
| Where do calls wait? | In one line at the stripe. No node has seen those, so they cost nothing, and a lock that moves leaves them behind | On the holder with no limit: a recall would wait for all of them, and a dead holder would decline them all |
| How large is the window? | 128, plus what the holder has answered in about 0.4 s | A fixed one is too small across stripes, or too large for slow bodies. A target delay needs a baseline, and shrinks to nothing on a network that is slower than the target |
| Who gets calls while nodes queue? | Each holder in turn, between its grant and its recall | The next waiter, as before: its calls grow stale while it waits |
| How does a caller know that it has only waited? | The decline has stamp 0. A holder says so with an empty reply | A new message needs a level, and the old timers would have to stay for the levels below |
| Who tries again? | The caller, and its next call goes to the head of the line | The stripe. It would keep every argument, and an answer with no record is safe only because a call is passed on once |
| Who replaces a holder that cannot serve? | One caller's executor, after two rounds of calls have come back | Each caller after so many tries: they all reach that number together |
| A holder that keeps calls for 3 s | The stripe still declines them, and only the oldest offer takes the lock | No limit while it has the lock. A slow body would then run once, but in an outage every caller behind it would get "outcome unknown" |
| A line that stands still | Its calls go back each second | Leaving them: an open call holds up a move of partitions, and has no known outcome at the time limit |

Older nodes and servers pass an empty reply and its stamp on as a plain decline, so no level is needed. Until they are upgraded, they keep their own rules.
The caller's three age limits and its weights are gone, and so is the holder's "needs a stripe that it cannot reach".

## What each change gains

Single seeds, with round trips of 20 ms.

| Change | Setting | Before | After |
|---|---|---|---|
| The line and the window | 200 nodes, four stripes, an outage of 4 s | 186 requests for the lock | None |
| The same | One stripe; the lock can serve 500 | 430 to 450, and 240 declines | 497, and none |
| The same | Four stripes | 54% of the lock's best | 55% |
| A run goes on filling while calls wait only for its floor, for up to 0.2 s | Four stripes, bodies of 1.2 ms | 55% | 85% |
| Both | Bodies of 0.15 ms | 2,400 to 3,700 | 3,000 to 4,900 |
| A recalled holder hands back what it has not served | One stripe, after one conflict | The lock changed hands four times a second for good, at 365 | Not measured apart; `ConflictInRushTest` fell from 67 grants to within its 40 |
| A run that cannot leave is handed back after 1 s | An outage of 5 s, four seeds | 2, 14, 81 and 97 offers took the lock | 1 to 3, in eight seeds |
| Up to 1,024 calls in a run | Bodies of 0.02 ms | 7,600 to 9,100 | 9,300 to 9,800 |

It costs a slow start. A new line's first second served 850 calls, against 3,200, with 3,000 threads arriving at once.

## Wrong guesses

- **That the window would restore the rate.** Across stripes the loss was the worker's idle time. No body can run from a run's last vote until its outcome is saved, and runs were only 30 ms long.
- **That a call which was passed could join the tail of the ready ones.** It then waited for the whole window a second time, and grew stale.
- **That a holder could tell a sole caller from what arrives.** A line releases one node's burst in pieces, a run apart. The streak now starts once the other callers' calls have their results.
- **That one seed was enough.** In three of five others, an outage found a second run waiting behind the first. The stripe timed its calls out, they came again into that same run,
  and their drafts conflicted with themselves. That sent them all to the lock.

## What is left

- **Several runs under way across stripes** were not built. A stripe refuses a part on an object that another part has reserved, so it would need chains of parts that abort together.
  Filling gives 85% of a worker's time without that. Letting the worker read its settled run at the old floor would give the rest.
- After a change of the lock's own active, up to five offers take the lock, since the new one knows no holder yet. In one seed of eight, the fourth second still served only 47%.
- Once an outage has lasted for the time limit, declined callers queue for the lock again. Only there can they tell a stuck lock from a busy one.
- A move of partitions still sends all callers to the lock if calls stay open for 0.2 s, as they do in a long line.
- None of this was run on many machines.
