# The seat step: shipping, and running it without its lock

## The problem

A tenth of `booking`'s requests take one of 2,000 seat maps' locks inside their session's. Such a request cost 175 µs on its caller, against 57 for a change,
and more on the holder and the active. A paused holder stalled everyone's seats. About half of the steps fall on maps that are too cold to ship, so they moved the lock.
There was also a slow mode, in which the busiest map served about 900 steps a second and the p99 was 600 to 1,050 ms.

The roofline is a change plus a few slots: one batch, one sleep, and no work on any other node.

All figures below are single runs of 3 nodes on 3 cores, with the servers on one core and without C2, on a machine whose other cores were busy.
Times there vary twofold, so shares within one profile are the better guide.

## Shipping

| Change | Its gain |
|---|---|
| A holder keeps, and pins, the copies that came with a call for as long as calls that old still wait | The slow mode. See below |
| The woven offer names each inner section, and a re-entry no longer uses that name up | The stack walk was 1.7% of a node in `take` alone. Not timed alone |
| No streams in `CallCheck.excusing`, `Receipt` and `Offers.send` | Not measured |
| A shipped body re-enters its own lock with no mutex | Two visits fewer for each synchronized method. Not timed |
| With over 8 calls under way, the next waits for a frame, as a batch does | Socket writes fell from about 14% of the nodes' CPU in `hot` to 5.6%. The rate went from 14,800 to 17,600, which is within the noise |

**The slow mode** was found by reading the code. A holder dropped a call's copies 0.1 s after they came, whether or not the call had run. Once a queue was that long,
every body fetched its cart and held up the rest for a round trip, so the queue never cleared. A full cache could evict them too. At full size the mode showed in 3 of 3 closed loops
before, and in none of 3 on a later build, which also had other changes.

## Speculation

[The Javadoc](../../client/node/src/main/java/io/oneheap/node/engine/delegation/package-info.java) has the rules. `booking` with 6,000 sessions and 96 threads, where both builds have the first three changes above:

| | Shipping | Speculation |
|---|---|---|
| A seat's CPU on callers and workers, in changes | 5.8 | 3.2 |
| Workers' share of the nodes' CPU | 8.6% | 1.8% |
| Median of a seat, and of a change, ms | 16.5; 11.2 | 14.0; 12.8 |
| Hand-offs a second, of which away requests explain about 1,800 | 2,309 | 1,887 |
| Bytes a request | 549 | 487 |

Both were held to about 9,000 requests a second by the servers' one core. The build with speculation was a few commits newer. So the budget, of 1.7 changes for a seat, is missed.
What is left is the check of the inputs, a visit to the mutex for each object, `ShippedReads`, two messages for `PartlySaved`, and two invalidations and two refreshes on the network thread.
The first was trimmed after this run.

| Question | Choice | Rejected, and not built |
|---|---|---|
| How does it travel? | As its node's own batch, so resending and results are a batch's | As a call that the active serves: the session would come back as a patch, and each answer would be saved |
| Where are the reads checked? | On every server, as the batch is applied | On the active at arrival, which needs a table of unapplied writes |
| Which copies does it read? | Whatever is cached. The result brings new ones, once in a pass | Pushing each change to every node costs as many patches as there are nodes |
| Old copies can make code loop for ever | A method with an unproven loop ends the run as it is entered | A test in every loop of the program would stop the JIT from vectorizing |
| How do guards find a speculating thread? | A count of such threads, and then a thread-local | Running it on an executor's thread takes two more switches |
| When does a lock go back to speculation? | Rests end at multiples of their length, by the calendar | A mode that the active keeps and announces |

## Wrong guesses

- **That speculation would serve `hot` too.** With 510 threads on 600 seats, a model gives 40% refusals. Allowed up to 60%, it served 9,600 a second with a p99 of 248 ms,
  where shipping served 23,800. Each run is a batch, and the servers took 103 µs a request against 38. So a lock rests above 20%, and `hot` still ships.
- **That a node can tell from its copies that it is alone.** A busy node's copies are always fresh, since each result brings new ones. The active now counts that.
- **That the holder would follow the others.** It reused its lock, so it never speculated, and it took the lock back after each recall. Serving a section now counts as a sign.
- **That `show.lock.lock()` is like `synchronized (show)`.** It reads the show before the lock, so the show is checked whole, and every other change to it conflicts.

## What is left

- An object that the thread has read before the lock could be checked by slot, with the `Unseen` premises and `ShippedWrites` that calls use.
- Arrays of objects, collections and array elements as counters are not checked by slot or sent as additions.
- Several stripes still ship. A part would have to reserve slots, where it now reserves objects.
- The holder's path is not rebuilt. In `hot` its workers are 17% of the nodes' CPU, all on one node, and each object's first write in a call takes the mutex.
