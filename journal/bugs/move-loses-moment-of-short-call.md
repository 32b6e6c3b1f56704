# Two short calls lost their moments just after a move (open)

In [a deck on four stripes](../measurements/promises-with-early-hand-offs.md), two calls threw `HeapUnavailableException`: "The moment that this call or rendering reads is lost".
That breaks `quiet`. A move may cost a call its moment only if the call pauses for over 30 s. Neither call gave a wrong answer.

Each ran on a new thread of the node with a cache of 300 KB, and read one busy cell of each stripe with no lock. The fault was `move-and-kill-source`, but this was its move back, with no kill.

| Seconds from the hand-over | |
|---|---|
| -1.9 | The first call begins |
| -0.8 | A try at the move ends, while it waits for that node to end its batches |
| -0.6 | The second call begins |
| 0 | The source has given 207 partitions away |
| 2.5 | Both calls throw, from `Moments.askFor` |

**The cause is not known, and it was not reproduced.** The cores were about 85% busy. There was no control, so it may be older than the recent changes to check-ins and to `Moments`.
No test is expected to fail for it. The place to begin is a moment that opens between two tries at a move, on a node that is slow to check in afterwards.
