# A busy node's waits for a processor

## The problem

A lock changed hands 100 times a second amid other work, and `booking` was slow on all nodes at once. [The traces](../measurements/time-on-one-machine.md) showed two causes on the node.

1. **The network thread woke callers after each frame.** They displaced it, while further frames lay unread. Every result and grant waited behind those.
2. **A thread that found the mutex taken yielded.** On full processors it got its own back after milliseconds, and it might hold a lock that other nodes wanted.

`Arrivals` now hands the core all the frames of a round at once. On a busy node, a thread sleeps for the mutex and is woken.

## What each change gains

Variants took turns of half a second within one run, at full size. Commit 943c90b91 has these. The host withheld 146 s in `shop`, and 29 s in `booking`. Times are in ms.

| Variant | `booking` at 85,000: p99 | A frame lies unread | `shop`, a second | Its p99 | Unread | A wait for the mutex | The busiest lock's turn |
|---|---|---|---|---|---|---|---|
| As it was | 21 | 0.70 | 29,800 | 59 | 2.2 | 2.2 | 12.1 |
| **A: frames together** | **8.0** | 0.17 | 32,200 | 74 | 1.1 | 3.2 | 12.9 |
| **B: A, and sleeping for the mutex** | 8.0 | 0.18 | 32,400 | 82 | 1.6 | 1.0 | 10.7 |
| C: B, and only two threads are being woken at a time, but for those with a wanted lock | 15 | 0.21 | 30,000 | 43 | 1.1 | 1.0 | 7.6 |
| C, and callers read the socket before they sleep | 15 | 0.16 | 29,500 | 43 | 0.6 | 1.1 | 7.4 |
| C, with one thread at a time | 16 | 0.17 | 27,600 | 38 | 0.5 | 0.7 | 5.6 |

Each variant mostly followed the same one, and inherited its queues. So these p99s are rough, and whole runs show a smaller gain for `booking` than the first two rows do.
Commit 95176ae30 has further variants, on top of A, in an order that is fair. *Small* runs had four nodes on five cores of a busy machine. The host withheld 318 s of `shop` at full size, and 87 s of `hot`.

| Requests a second | `shop`: full size | Small | `hot --in-place 100`: full size | Small |
|---|---|---|---|---|
| A | 20,700 | 15,000; 13,700 | 6,240 | 11,700; 17,300 |
| B | 21,100 | 15,800; 14,200 | 5,760 | 11,400; 16,700 |
| B, and a wanted lock's holder first spins for 0.3 ms | 20,700 | | 6,030 | |
| That, and it leaves waking others to others | 19,400 | | 5,830 | |
| That, and a turn's next threads are not woken ahead | 20,300 | | 5,030 | |
| A, and one thread is woken at a time during a turn | | 15,300; 14,100 | | 11,800; 18,000 |
| A, and two at a time, always | | 14,800; 13,400 | | 12,100; 17,900 |

## The choice

- **B gains 2 to 5% in `shop`, and loses 3 to 8% in `hot`,** whose processors are idle. There a yield is short, and we take the loss to be the holder's cost of waking. So a thread sleeps only while four results are due, which is when the node also spaces its writes.
  With that rule, whole runs of `hot` are level.
- **Waking few threads at a time** is a priority for those with wanted locks, and it did shorten turns. But it doubled `booking`'s p99 and cost `shop` up to 15%. Kept to the time of a turn, it gained no more than the noise.
- Callers that read the socket halved a frame's wait, but turns stayed as long.

## Wrong guesses

- That the servers make the nodes slow together. Their pauses, forces and snapshots meet about a quarter of the slow requests, or fewer.
- That faster hand-offs would double `shop`. Its nodes' processors are full.
- That a holder's spin, sparing it chores, and not waking ahead add up. In the unfair order they seemed to cut `shop`'s p99 from 61 to 42 ms. In the fair one, on a busier host, they gained nothing.

`ArrivalsTest` and `MutexTest` check the two rules.
