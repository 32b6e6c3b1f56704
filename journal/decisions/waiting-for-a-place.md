# Callers wait for a place, and not for the lock

It finishes [waiting-calls.md](waiting-calls.md), whose last section lists two of these collapses. [The manual](../../server/stripe/src/main/java/io/oneheap/stripe/delegation/package-info.java) has today's rules.

## The problem

Whenever a call could not leave, its thread took the lock itself. Each such cause hits all callers at once. The lock then has to visit each of their nodes, which is slower than requests arrive, so the queue outlives its cause.
There were five causes: 4,096 open calls, a lull of over 50 or 200 ms, an outage past the time limit, no room for the batch that creates a call's new objects, and the recheck after a node's expiry.

## Decisions

| Question | Choice | Rejected, and not built |
|---|---|---|
| Where does a thread wait for a place? | In one line for each lock, on its node | One line for the node. Every lock that is away is offered first, so a cold one would wait behind the crowd |
| How many places may one lock have? | Fewer than are free, at each stripe | A fixed share. Four hot locks with a quarter each would leave none |
| Who takes a lock during a lull? | Nobody | Callers whose own locks an open call needs. That call is taken back instead. Callers of cold locks: a node cannot tell that a lock is cold before the stripe has said so |
| How does a lull stay short? | Each node takes back its calls that have not begun. The source gives up a try after 2 s | Waiting for the lines to drain, which takes as long as the longest backlog. Declining them, which fails the runs that have some of them |
| How does a caller in a long outage tell a stuck lock from a busy one? | It queues for the lock but does not enter, and calls again when the outage ends | Throwing at the time limit. A thread behind a long block of a healthy stripe would fail |

## What each change gains

`CollapseTest`, one seed, with round trips of 15 ms. A hand-off is a section on another node than the one before it.

| Setting | Measure | 5a1543a9f | Now |
|---|---|---|---|
| Three nodes of 4,596 threads arrive at once | Hand-offs in 4 s; sections in place | 34; 7,062 | 1; 380, all on the holder |
| 40 nodes, 480 calls a second, a move on another stripe | Hand-offs; the rate 2 s later | 34; 362 | 0; 468 |
| The same, a move on the lock's stripe | | 30; 313 | 3; 472 |
| 40 nodes offer four times what the lock serves, and a move | From the lull to the move | 3.5 s | 0.2 s |
| 40 nodes, an outage of four time limits | Hand-offs; the rate 3 s later | 31; 205 | 3; 507 |

The simulator's hand-offs are cheap, so its rates hide most of a collapse. The three bugs are [the crowd](../bugs/crowd-collapses-hot-lock.md), [the move](../bugs/move-queues-hot-locks.md) and [the outage](../bugs/long-outage-queues-callers.md).

On real processes, three nodes that were each offered 8,153 requests a second had served a burst of 15,000 more after 2 s. Before, the backlog never ended.

## What it costs

- During a lull, a section that could be shipped waits even if its lock is cold. That was at most 200 ms. Now it is as long as the lull, which beside a paused node is 2 s in the first try.
- Below level 4 no call is taken back. A lull then lasts until the lines have drained, or for 1 s if a waiting thread holds a lock that an open call needs.

## What is left

The overloaded lock served about 700 calls a second after the move, and 800 to 900 before, with no hand-off. The cause was not found.

**A burst of 120,000 virtual threads on each of three nodes** did not recover, in three runs on four cores that other work kept busy. With a gate of 3,000 in front of the lock it did, in 23 s.
Almost nothing was served for 7 to 10 s, and by then the waiting threads had filled most of a Java heap of 2 GB, at about 6 KB each. The stall's cause was not found. It may be that a thread which has the lock waits for a carrier behind all the new ones.

| Tried | Result |
|---|---|
| Not waking the threads in line when a stripe serves again | No recovery. Not kept |
| The slow log looks at the waiting threads less often as they grow in number. That walk had a third to a half of the network thread's samples | No recovery. Kept, and its gain was not measured |

With the active frozen for 2 s in place of a burst, and before that second change, one run on those cores did not recover within 30 s, and in another the control did not either. After it, two of two recovered.
