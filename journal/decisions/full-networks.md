# An active with 200 nodes, on a network that is full

## The problem

[On real machines](../measurements/four-stripes-at-the-peak.md) an active served 25,000 requests a second. Its main thread was 89% busy, its tunnel 83 to 92%, and a ping took 8 to 14 ms.
Four stripes need 34,000 each. That is 170 a second on each node's link, so requests seldom share a frame.

Frames were counted by their messages, for `day` on three stripes at that rate a link. A request brought 1.9 frames to the servers and 1.4 from them, with caches that were still filling.
A lone batch was 28% of the first, and a lone result 16% of the second. No other kind was over 13%. So there was no needless frame to remove.

**A queue in the network costs time and saves nothing. The same wait ahead of the socket lets messages share a packet.**

## What was built

- Servers already ping each other every 20 ms. `QueueingDelay` averages what a round trip takes beyond the link's quickest. What is over 2 ms, on the better mirror's link, is the *congestion*.
- With 32 nodes or more, a node's frames are then spaced by three times that, up to 10 ms. A node that has had none for so long gets the next at once.
- A block gathers for half of it, up to 5 ms, while the last is unsaved.
- The back also takes its thread when it has 10% of a processor's work, and both halves together have 60%.

None of those numbers was tuned. Processors that are too crowded to answer pings count as congestion too.

| Option, worked out for 200 answers a second on a link | Frames a second | Mean wait, ms | Verdict |
|---|---|---|---|
| As it was | 200 | 0 | |
| One round of frames every 10 ms | 86 | 5 | It delays a quiet node's answer too |
| **A gap of 10 ms after each frame** | 94 | 4.7 | Chosen |
| A gap of 2 ms | 187 | 0.4 | So short a gap is not worth having |
| A fixed budget of frames a second | | | It would slow a network that has room |
| Only results wait | | | A recalled lock waits for its result |

## Measured

One JVM held 200 of `CrowdFailover`'s small nodes, with TLS and 2.4 million objects, on 20 cores. The servers had 12. Each node offered 170 requests a second from 12 threads:
seven in ten changed a session, and the rest took a free lock. All ran in a network namespace, whose loopback passed only so many packets a second (`ifb` and `tbf`).
The commits took turns, with phases of 5 s. A thread that was late caught up, so a rate can pass 34,000. Times run from a request's start, and nothing was audited.

| Packets a second | | Requests a second | p50, ms | p99, ms | Packets a request | Main thread, µs |
|---|---|---|---|---|---|---|
| Any | Before | 34,900 / 35,000 / 34,900 | 1.7 / 1.6 / 1.7 | 48 / 30 / 46 | 2.8 / 2.9 / 2.8 | 27 / 27 / 27 |
| | After | 35,100 / 35,000 / 34,700 | 2.8 / 1.6 / 1.8 | **102 / 47 / 56** | 2.8 / 2.9 / 3.0 | 25 / 26 / 26 |
| 75,000 | Before | 33,400 / 36,500 / 35,400 | 50 / 50 / 50 | 264 / 146 / 144 | 2.1 / 2.2 / 2.2 | 27 / 25 / 25 |
| | After | 33,800 / 36,200 / 34,900 | **18 / 19 / 20** | 41 / 82 / 102 | 2.2 / 2.1 / 2.2 | 27 / 25 / 27 |
| 60,000 | Before | 28,900 / 31,100 / 31,100 | 69 / 73 / 74 | 163 / 168 / 170 | 2.2 / 2.1 / 2.1 | 28 / 26 / 26 |
| | After | **35,500 / 35,700 / 35,500** | 56 / 55 / 57 | 128 / 124 / 117 | **1.8 / 1.8 / 1.8** | 24 / 24 / 25 |

The host withheld the processors for 4.6, 0.5 and 0.8 s before, and for 57, 12 and 3.2 s after. The first phase also started a profiler. So its worse p99 has no proven cause.

- With 60,000 packets a second the stripe now keeps up, and serves at least 14% more. The spacing and the longer blocks were not timed apart at this size.
  With 40 nodes on four busy cores and a cruder limit, the spacing alone took the median from 25 to 17, 46 to 39, and 75 to 75 ms, in one run.
- **Wrong guess: a main thread that is 89% busy is full.** It stayed that busy at every rate here, also once the back had left it. The time that it gains goes into more and smaller passes.
  So the back's thread shows no gain by itself: about 1 µs of 27, for a core that mostly waits awake. It should matter where applying records takes 10 µs, as it did on the real machines. Here the whole back took 5.
- The main thread's 24 µs are now: reading and decrypting 6.4, writing to the mirrors 4.7, polling 4.3, and nodes' messages 2.5. `IdTable.seek` is 0.3. If helpers did all the work on sockets, 9 would be left.
- What is left are the nodes' own frames, at least one a request. Only a node can space those.
