# A node's timers and its slow log

`oneheap locks` could explain a 6.8 s wait only while it lasted. Afterwards no log had a trace, and no metric told lock waits from fetches and saves.

## Timers

Every call that must wait already read the clock in `Stalls`, for its time limit. The timers read it once more as the wait ends. A call that does not wait never gets there.
Histograms were left out, since Micrometer cannot take one from outside as a timer.

In the test, 64 threads each changed an object of their own, so every block waited for a save. One server and the node had 3 cores of a busy, shared machine. Runs of 4 s alternated, each after 10 s of warm-up.

| | The node's CPU for a block, in µs |
|---|---|
| Before | 28.8, 33.5, 22.8, 27.4 |
| With the timers and the log | 24.0, 24.0, 22.1, 20.6 |

The difference is noise, and no gain. These runs could not have shown a cost under a few microseconds.

## Naming the holder

| Option | Outcome |
|---|---|
| The waiting thread logs once its wait has ended | Not built. The holder has gone by then, a deadlock is never logged, and the logger would run under the lock |
| The waiter, the active and the holder each log their part | Not built. It needs no message, but the reader must join three logs |
| **The waiter's node asks the holder's, through the active** | Chosen. It takes four small messages, and only once a wait has passed the limit |

A node may have very many waiting threads, so a tick does not walk them. It keeps the time at which the oldest unreported wait would pass the limit, and looks only then.
