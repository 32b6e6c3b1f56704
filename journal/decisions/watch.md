# Watching an object

## The problem

A live seat map needed a thread in `wait` for each train on each node. Each waiter took the train's lock, so three of them cut a hot train from 1,376 changes a second to 228.

## How a node hears

Only the last option was built; the others were ruled out by reading the code.

| Option | Why not |
|---|---|
| Polling | 10,000 watches cost as much idle as busy |
| A version number that writers raise | Every write pays, and a concurrent map's writers would take turns |
| The cache's invalidations | This was the first guess. It pins every part in the cache, needs a hook for each way that a node's own batch lands, and never hears of a map's new key |
| **The active keeps a table of watches** | Every saved change passes one place there, whether plain, shipped, speculated or a part. An empty table costs a batch one test, and each of its objects at most two |

Each question gets one answer, and the node asks again at its 25 ms tick. So a hot object costs the active 40 answers a second for each node, and a quiet one's change is told at once.

A question names the object's own stamp. The stream's `through` would not do: a part can be applied below a stamp that the stream has passed, so a change during a lost connection would be missed.
A map has no stamp, and keeping one would tax every put. The active keeps a flag for it, and a new connection counts as a change.

## What counts as a change

| Rule | Why not |
|---|---|
| The object's own fields | It misses `seats[i] = ...`, the very case that was asked for |
| All that it reaches | One field that points back makes each of 10,000 watches cover the whole railway |
| What the last call read | It puts a hook on every read, and a call that only wakes another thread reads nothing |
| **Its arrays, collections and atomics, and what they hold** | The price is that `train.seatMap`, if it is a class of the program's, must be watched itself |

## Numbers

[The manual](../measurements/feature-timings.md#watches) has the second run of `WatchTimings`. In its last 12 alternating pairs, three watching nodes left the writers 85% of their median rate, and single pairs ranged from 54% to 119%.
The watchers shared the writers' 3 cores, so the run cannot say how much of that loss would remain on machines of their own.

The first run was useless for this: over five pairs, the unwatched rate rose from 875 to 12,157 as the compilers caught up.

Hazelcast's entry listeners were not timed, and nor were unwatched objects before and after the change.
