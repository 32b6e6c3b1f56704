# Where a shipped call's time goes

## The problem

`hot` should serve twice what Hazelcast's entry processors do. **It does not.** On a quiet host with 32 cores, servers on 8 and eight nodes on 12, in thousands a second:

| Threads on each node | `0175f87e`, one run | With these changes | Hazelcast, three runs |
|---|---|---|---|
| 25 | 49 | 66, with only [the line](waiting-calls.md) | 102 / 85 / 74 |
| 100 | 91 | 137 / 124 | 66 / 216 / 166 |
| 400 | 149 | 137 | 135, one run |

The middle column has other changes of the same days too, and comes from an instrumented build (`80f6223a`), whose variants took turns of 0.2 s within one run.

## The account

Milliseconds for one call, with no variant on. A closed loop's rate is its threads over the total.

| Stage | 25 threads | 100 | 400 |
|---|---|---|---|
| Waiting for company on the caller | 0.1 | 0.4 | 0.8 |
| The holder's queue | 0.2 | 1.1 | 5.6 |
| Its run | 0.4 | 1.6 | 3.0 |
| The save, until the worker notices it | 1.8 | 2.9 | 7.3 |
| Waking the caller | 0.3 | 0.9 | 2.0 |
| All, with what is not listed | 3.1 | 6.7 | 22.3 |

There are two floors. **The save** takes 1.8 ms, which Hazelcast does not pay, so 25 threads cannot pass 110,000 a second.
**The one worker** takes 4.4 µs of CPU for a call, and is off its core for over a third of the time, so no number of threads passed 145,000.
Its profile is flat. The body is a third, at about ten accesses of 0.1 µs. Checking, encoding and sending the run are a quarter, and most of the rest is unpacking and answering.
The stripe's work for a call is small beside its work for a run.

## What each change gains

The fall in a call's mean time, in two runs with 100 threads.

| Change | Gain | Kept |
|---|---|---|
| After a run of 16 calls, the holder's own threads ship until the next tick | 7%; 1% | Yes. Shipping them always gained no more, and nothing with 25 threads |
| A run keeps its versions while the stream moves on, unless they are touched. Each saved run had sent the worker to the mutex, just as the network thread held it | 5%; 0% | Yes, on one stripe |
| A final field that the run has read needs no look at the clock | 5%; 0% | Yes |
| Those three | 7%; 5% | |
| And runs of at most 256 calls | 13%; 9% | Yes |
| Or of 128 | 15%; 5% | No: 10% slower with 400 threads |
| Or a caller's frame leaves at 32 calls | 13%; 8% | No: it was not tried with shorter runs, and sends two thirds more frames |

In an earlier build, runs of 48 calls gained 7% with 25 threads, and lost up to 18% with more. Frames of 12 calls, or of one, gained nothing.
Variants differ by a few percent by chance, so no single row is sure.

## Wrong guesses

- **That several runs were not yet under way.** On one stripe they were.
- **That the holder lacked cores.** With three for each node the rate was 122,000, against 103,000 and 120,000 with two that are shared.
- **That sending calls sooner would help.** The time that they saved on the caller, they spent in the holder's queue.

## What is left

Twice the peer needs a worker of under 2 µs and a save of about 1 ms. The body would have to use plain fields of a copy that the run owns, with the run's changes found by comparison at its end.
The check on lost updates would have to be made once for a run, and not for each slot.
