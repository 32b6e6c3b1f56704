# Upkeep, waits and bytes on many stripes

On real machines the slowest requests are set by packets and by round trips in a row. These are counts from small runs on a
loaded machine, so the few times among them are rough.

## Upkeep

A node pinged all three servers of every stripe 2.5 times a second, and each answer held the whole topology as text. It also
renewed four times a second with each active. Worked out from those rates, for one node on 16 stripes with addresses of 15 characters:

| Each second | Before | Idle | Busy |
|---|---|---|---|
| Frames of their own that it sends | 184 | 96 | 32 |
| Bytes that it receives | 97,000 | 1,000 | 1,200 at most |
| Addresses that it parses | 5,760 | 0 | 0 |

- A server states its role after the greeting and at each change. A ping gets one byte. The repeated role was also how a node found
  a second route to an active that it had lost, so a node with no active reconsiders the last role at each answer.
- The active is pinged only after 400 ms of silence.
- A renewal goes up to 50 ms early if a frame is leaving. It goes first, so that a batch behind it is the record that confirms it.
- A mirror is pinged once a second, and as before while the node has no active. Once in 4 s would save 24 more frames. But a mirror reports
  whether it has heard a node in the last 1.5 s, and elections break ties by that. It would have changed on both mirrors in the middle of one.

With an active killed, the slowest request took 313 ms before and 266 ms after, in one run each. A dead connection to a mirror is now
replaced after 2.6 s, not 2 s.

Renewals that ride come at all times, and each used to raise the stamp at which moments start. By our estimate, half of all calls on 16 stripes would have
waited. A moment now starts at an earlier renewal's stamp, which every stripe has passed, for as long as that renewal's lease lasts.

The tick and the flush visit each stripe for a few loads. Three things cost more, and were changed: a check of several leases read both clocks for
each, and every fetch and every drop filtered its ids once for each stripe. And a frame from any stripe flushed every link, so a
message that could wait often left alone.

## Waits for a stripe

Waits for each `booking` request, on 8 stripes with two nodes of 16 threads and 10,000 sessions. One run each, of 6 s.

| Requests a second on a node | At first | With the new upkeep | Own writes out of the floor |
|---|---|---|---|
| 750 | 0.075 | 0.070 | 0.014 |
| 4,000 | | 0.198 | 0.046 |
| 12,000 offered, 4,600 to 6,100 served | 0.488 | 0.510 | 0.078 |

`day` went from 0.100 to 0.016 at 750 a second, and from 0.654 to 0.102 in a closed loop.

We expected the same count at every rate. But in an open loop a thread rests after its batch, and other threads' frames bring the
stamp meanwhile. So floors cost most on a node that is already short of threads.

| Option | Verdict |
|---|---|
| Ask every stripe while the batch is being saved | A packet to each stripe for each batch |
| Clocks with time in them | A stripe must still speak after the batch is stamped |
| Moments that hold all of the node's batches up to a count | It also spares a thread that reads its write, but the stripe must replay chosen changes |
| Keep the thread's edits, and lay them over old versions | Edits refer to objects, which an idle thread would keep alive |
| **Keep ids and stamps, and read such an object as of its stamp** | Chosen. It is 256 bytes a thread, and the stripe does not change |

That is sound because the floor does rise to the versions that the batch replaced, and the copies were followed. So between the
moment and the write, nothing else changed the object. Seeds 0 to 999 pass on 2, 3 and 4 stripes.

What still raises the floor: a batch over several stripes, a call's answer, a batch that creates an object or changes a bucket, and reading
one's own write. In `booking` that is the seat step, a tenth of the requests.

After a shipped seat step the caller fetches its session again, as the answer arrives. A subscription sent with the offer would bring it half a round trip to
one round trip sooner. It was not built: 4 offers in 10 end as plain grants, and `booking` does not read the session then.

## Bytes

`booking` on one stripe, with 8 nodes, 16,000 sessions and 6,000 requests a second, 4 s after loading.

| | Messages a request | Bytes a request |
|---|---|---|
| Whole copies, nearly all of sessions that the node has never had | 1.45 | 1,062 |
| Between servers, as what is left of the total | | 154 |
| Batches | 0.70 | 43 |
| Offers, serving them, and their answers | 0.15 | 25 |
| Requests, grants, recalls, loans and returns of locks | 1.29 | 21 |
| Frame headers | 2.38 | 10 |
| Patches, invalidations and `through` | 1.25 | 10 |
| Notes of partly saved sections | 0.20 | 6 |
| Results | 0.70 | 4 |
| All | | 1,335 |

Four fifths are the sessions themselves: one request in ten is away from home, and reads all 10 KB. The protocol is 0.27 KB. On two nodes,
whose caches soon hold most sessions, the total on 8 stripes falls below 0.7 KB within half a minute.

| To shrink a first copy | Bytes a request | Verdict |
|---|---|---|
| Deflate, at its fastest | About 1,060 | 67 us on the active for each session, and 29 on the node |
| Huffman codes alone | About 1,020 | 54 us and 35 us |
| The entropy of the data | About 900 | No coding reaches 700 |
| Run the section where the session is | | It writes to a page that is local to its caller |

So we cut nothing here. Compression would spend the active's one thread, which is scarcer than its network, and still miss the target.
