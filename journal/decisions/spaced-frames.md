# Nodes space their frames, and calm is longer in a crowd

## The problem

[At full size](../measurements/time-at-full-size.md) a request sent two packets and received nearly two. An active of four stripes took in 45,000 to 50,000 a second, where its network is prompt up to about 30,000.
The active [already spaced its own frames](full-networks.md). Only a node can merge those that it sends.

## What was built

- **The active tells each node its gap,** with the answer to a renewal, at level 4. It is the gap that the active uses: three times the queueing that its pings to both mirrors show, up to 10 ms. So a quick network, or a heap of under 32 nodes, pays nothing.
- **A node keeps that gap on average** (`FrameSpacing`). Two frames may leave together after a silence, so a quiet link's request and its sequel do not wait.
- **A node that serves calls divides its gap** by one plus a quarter of the calls in its last tick. A shipped seat needs several of its holder's round trips in a row.
- **The active answers each of such a node's frames at once,** and otherwise keeps its gap. Two gaps that know nothing of each other would both be waited for.
- **Calm lasts 80 ms** once an active has had 32 nodes. Spacing makes a node's view of each stripe older, so more reads would wait with 20 ms. It grows only within a view, and a node hears of it behind every shorter announcement.
- A link's quickest round trip is forgotten after a minute or two. A route that had become longer used to count as a queue for good.

## What each change gained

200 nodes of 64 threads, four stripes, TLS and a million sessions, on 38 machines. It was 81957f213 with throw-away switches, and was not audited.
The hosts withheld about a fifth of all processor time, and whom they starved changed within a minute. So the switches took turns every 5 s, and a cell adds up the last 3 s of about five turns. Differences under 7% are noise.
Latencies leave out the wait for a free thread. Packets are thousands a second at one active.

| Closed loop | Requests a second | Packets in; out | Catch-ups a request | Actives' steal, % |
|---|---|---|---|---|
| No spacing at all | 128,000 | 50; 33 | 0.07 | 15 |
| As released: only the active spaces, short calm | 130,000 | 48; 25 | 0.22 | 16 |
| Long calm | 135,000 | 49; 27 | 0.07 | 12 |
| **And nodes space** | **141,000** | **34; 29** | **0.07** | 12 |
| With no burst of two | 143,000 | 30; 28 | 0.06 | 13 |
| With no answers at once | 155,000 | 30; 24 | 0.05 | 12 |
| With gaps of up to 20 ms | 153,000 | 28; 25 | 0.05 | 12 |
| A fixed gap of 10 ms | 139,000 | 25; 22 | 0.06 | 15 |

| Median; p99, ms | At 60,000 a second | At 110,000 | Served of 137,000 |
|---|---|---|---|
| No spacing at all | 19; 161 | 47; 366 | 124,000 |
| As released | 25; 251 | 49; 599 | 120,000 |
| Long calm | 22; 170 | | |
| **And nodes space** | **21; 164** | **44; 510** | **130,000** |
| With no burst of two | 22; 169 | 42; 338 | 134,000 |
| With no answers at once | 23; 163 | | |
| With gaps of up to 20 ms | 23; 189 | | |
| A fixed gap of 10 ms | 23; 214 | | |

- **Long calm** removes 0.16 waits and a tenth of the median. It costs the next writer of a calm object 60 ms more.
- **Nodes' spacing** removes 30 to 36% of an overloaded active's incoming packets, and serves about 8% more. At 60,000 a second it costs about 2 ms against no spacing at all.
- The variants cannot be told apart by these runs. The two with the highest closed loop followed each other in time, and had the worse medians at 60,000. So the variant that waits least at a light load stayed.

## Not built

**Keeping a node's own sessions on one stripe.** It was worked out for frames that come at random, 1,370 a second from a node, of which 430 are changes to its own sessions.

| Frames a second from a node | Sessions spread | On one stripe |
|---|---|---|
| Eight stripes, a gap of 7 ms | 912 | 792 |
| Four stripes, a gap of 10 ms | 396 | 388 |

Once each link sends a frame in nearly every gap, it does not matter which link a message takes. And a session lives with its map's entry, which its key's hash places.
Apart from that, making one would be a batch over two stripes, and a visit from another node could no longer ask for the entry and the lock together. So it loses.

**No wait for the free count.** A fifth of the requests read a seat map with no lock, and it has changed since their node last saw it. A thread sees all that its JVM has seen, so the old copy will not do. That is 12% of the requests' time, and it stays.

**Fewer waits for a new session.** `putIfAbsent` reads its key, and then locks it. Locking first, in maps whose keys have lately been absent, would spare 1% of the requests one of four waits. But it is a guess, and a wrong one takes a write lock for a call that only reads.
