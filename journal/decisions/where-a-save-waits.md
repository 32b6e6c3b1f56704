# Where a save waits, and what dirties a node's cards

## The problem

A `booking` change took 3 to 4 ms under load, though a force takes 0.35. A node's young pauses had grown by half, and a request cost it 49 µs on full cores, for a budget of 40.
**The save's time is now accounted for, but it is hardly shorter. The pauses are a third shorter, and still over 10 ms. The budget for CPU is still missed.**

## The account of a save

All processes on one machine share a clock. Each logged the steps of every sixteenth batch and of every block, and the logs were joined afterwards.
Variants took turns every 250 ms. Cells are means in ms, without the slowest 3%, and span the runs.

- *Before* the active was split: 8 nodes on 12 cores, JDK 17, offered 135,000 requests a second, which they did not hold. Two runs, on a host that took about 1% of the cores' time. A third lost 6%, and is left out: it was slower at nearly every step.
- *After*: 4 nodes on 6 cores, JDK 25, a closed loop of 77,000 to 92,000. Three runs, on a quiet host. **The active had far less to do, so these columns do not show what the split gained.**

| Step | Before | After | Its slowest 1% | After, virtual threads |
|---|---|---|---|---|
| The batch waits for company on its node | 0.13 to 0.14 | 0.22 to 0.26 | 0.4 | 0.30 to 0.34 |
| Until the active takes it up | **1.1 to 1.5** | 0.1 | 0.2 to 4.9 | 0.1 |
| Its block is sealed | 0.24 to 0.27 | 0.25 | 0.3 to 0.9 | 0.25 |
| The mirror has it, and begins to write | 0.3 to 0.4 | 0.3 to 0.4 | 0.4 to 0.8 | 0.3 to 0.4 |
| The force | 0.34 to 0.40 | 0.37 to 0.43 | 0.4 to 0.5 | 0.40 to 0.44 |
| The active has heard of both disks | 0.3 to 0.4 | 0.2 to 0.3 | 0.7 to 2.9 | 0.2 |
| The result is in a frame | 0.5 to 0.6 | 0.25 to 0.3 | 0.3 to 1.9 | 0.3 |
| **Until the node's network thread has that frame** | 0.4 to 0.5 | **1.0** | **4.1 to 4.3** | 0.5 |
| The result is taken in, and its thread runs | 0.45 to 0.55 | 0.35 to 0.4 | 0.9 to 1.6 | 0.45 to 0.55 |
| Median of the whole | 3.8 to 4.6 | 3.1 to 3.5 | | 2.8 to 3.1 |

- Replication takes 1.2 ms, of which the force is a third. No other step of it is as long.
- The largest step is a queue for a processor: the active's while that is full, and otherwise the node's.
- The last step but one takes twice as long with platform threads, on the same servers and sockets. We infer that the network thread waits for a processor, behind the callers that it has woken.
  The scheduler was not traced. That step is also the largest part of the slowest 1% in most phases. A pause of the node falls in it too.

| Variant, in the closed loop after the split | Median save, ms | Node CPU for a batch, µs | Servers' |
|---|---|---|---|
| Requests leave at once, as before | 3.60, 3.11, 3.25 | 115, 102, 108 | 77, 57, 60 |
| **A busy node's requests wait for its next frame** | 3.48, 3.07, 3.13 | 108, 101, 105 | 67, 55, 59 |
| That, and each frame restarts the node's timer | 3.41, 3.00, 3.21 | 108, 99, 104 | 66, 53, 57 |
| That second row, and a block gathers only during the active's own write | 3.50, 2.97, 3.24 | 110, 98, 105 | 66, 53, 59 |
| That second row, and blocks never gather | 3.40, 2.99, 3.11 | 110, 101, 103 | 73, 60, 63 |

The second row was kept. It gains 1 to 6% of the node's CPU here. At 50,000 requests a second it gained -1 to 4%, and 0.1 to 0.3 ms. It holds back requests for locks and copies, and returns that nobody has asked for,
and only while four results are due. So an idle node, and the return of a recalled lock, are as prompt as before.
A moving lock (`hot --in-place 100`, three nodes on four busy cores, in turns) served 2,170 ±90 sections a second with it, and 2,190 ±80 without.

The last three rows are within the noise, except that more blocks cost the servers a tenth more. They are commit e21f9750.
**Wrong guess:** that gathering blocks delays a save. Without it a block is sealed 0.23 ms sooner, and then waits nearly as long for the two disks' earlier writes.
Nor does gathering on the node: with none on either side, saves took as long or longer before the split.

## Dirty cards

A build had a call put before each store of a reference in the node's own code and in fastutil. The call looked the target up in G1's card table, and charged each old card to the first store that touched it after a pause.
It could not see stores in the JDK's collections, or through handles. These are one node's counts for two pauses, about a minute after the loading, at a low rate.

| Store | Cards | |
|---|---|---|
| `SilentBlocks.granted`, at each grant | 6,900; 7,900 | Now kept in place, in an `Exposures.Log` |
| The first array of a lock's log of exposures | 3,800; 1,600 | Once for each lock |
| A copy's first change in place | 4,700; 2,900 | Once for each object |
| The table of handles, and handles that come back | 1,500; 1,700 | |
| All | 18,800; 16,100 | |

Every second node of the runs above kept the old store. A cell is the median of 8 to 10 pauses, in each of six clusters.

| | Old store | In place |
|---|---|---|
| Cards scanned, thousands | 26, 24, 24, 24, 26, 22 | 11, 10, 9, 13, 12, 9 |
| Pause, ms | 22, 29, 20, 19, 21, 19 | 16, 16, 17, 14, 12, 14 |

Those pauses still copy 5 to 7 MB. In a long run at a third of the size, no store was left with over 30% of the cards: the largest was a cached visitor's new copy.
Each lock that another node has read now keeps 250 bytes more.

## Not built

A profile is flat: sleeping and waking take a quarter, reading the session a fifth, and no step of the engine over 4%.

| Design | Its bound | Why not |
|---|---|---|
| A lane for saves, with no `Batch` or overlay | A trial patch saved 1.3 ±0.4 µs a request | That patch handled no failure, new object or stored reference. A sound one is a second path for resending and for the check on lost updates, for under 3% |
| A visit in one request and one answer | An estimated 3 µs | It changes the protocol and the lock table, which were being split. The visitor already sleeps once, and the recall's round trip would stay |
| A higher priority for the network thread | Up to 0.5 ms a save, going by virtual threads | Java cannot ask for one without privileges or native code |

At 50,000 requests a second in an open loop, a request took 102 to 110 µs, against 55 to 67 in the closed loop, with either kind of thread. That leaves the cores nine tenths full at under two thirds of their best rate.
The difference was not traced, and is the next thing to follow.
