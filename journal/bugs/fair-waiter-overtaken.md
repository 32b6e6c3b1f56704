# A fair lock let a thread pass one that had asked a second earlier (fixed)

**Found** by the [check of the promises](../decisions/checking-the-promises.md), twice, on four stripes with seed 468216807. The first guess was that the judge's second is too short for starved cores.

The record said otherwise. One waiter was passed by four later calls, while its node saved more than five other batches on the same stripe. Calls that had come 54, 356, 757 and 1,105 ms after it
were served in the order 356, 54, 1,105, 757. The last waiter before them entered 0.6 s after the lock came free, so its node was probably not running. The record cannot show that.

**Cause.** To [join the line](fair-lock-barges.md), a thread read the list, tried the last place, and then locked the list to append. Each step needs an answer from some other node.
While one node was slow, all newcomers gathered at one step, and then raced. With the holder's node paused, six threads that asked one by one were served out of order in each of three tests.

Reading found two more ways to lose a place, and tests showed both:

| Way | Fix |
|---|---|
| An interrupt sent `acquireUninterruptibly` to the back, even on an unshared semaphore | It repeats only the wait, and keeps its place |
| As a lock was shared, its waiters left the JDK's lock and raced. Twelve were served as 4, 5, 10, 2, 3, 6, 11, 0, 7, 8, 9, 1 | Each keeps the JDK's lock until it has its number |

## Options

| Option | Verdict |
|---|---|
| Have the judge demand order only from a saved place | Not built. It would hide a reordering of up to a lease |
| Lock the list first, since the stripe's queue is in order | Not built. The stripe queues nodes, so a node's later threads would pass in its turn |
| A line that the stripe keeps | Not built. It needs new messages, and must be saved to outlive a failover |
| List every thread whose node lacks the grant | Not built. An idle lock would save batches, and a full store would refuse it. Readers would recall the list from one another for ever |
| **Lamport's bakery** | Chosen. The judge is unchanged |

A thread first takes its place, a lock that no other node knows. The grant's token is its number. It then holds the `Lobby`'s read lock until it is listed, and passes through the write lock before it is served.
A thread that finds the list empty still tries the lock at once. It checks afterwards, and lets go if a lower number has turned up. So an idle lock saves nothing.

## Cost

Calls in 1.5 s by two nodes and one server, on three cores. Each is one cold run, so only a factor of two means much. No write or permit was lost, and no thread stuck.

| Load | Before | After |
|---|---|---|
| One thread writes | 1,663 | 2,131 |
| One thread on each node | 667 | 359 |
| Eight on each | 535 | 495 |
| Readers only | 427,490 | 500,006 |
| A semaphore with permits to spare | 1,336 | 2,199 |
| A read-write lock: timed, plain and interruptible calls, with an interrupt every 7 ms | 568 | 185 |
| The same on a semaphore | 313 | 203 |

## What stays open

- No number is given while the stripe is not serving. Only the nodes' clocks could order the threads that ask then.
- A semaphore does not check afterwards. Giving permits back is a write, which could fail and lose them.
- If the paused node has the lobby's write grant, a writer waits there before it recalls anything. Other nodes that have the read grant go on reading meanwhile.

**Tests:** `FairnessAndClocksIT`. All six new cases failed before the fix.
At 290ec629, two short checks of the promises broke nothing: five faults on two stripes with part of the load, and three on four stripes with all of it.
They judged only 375 pairs of waiters, and the bug had shown in 2 of 1,636. So the tests are the evidence for the fix.
