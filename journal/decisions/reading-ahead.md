# What limits the active, and reading on helpers

`booking` stopped at 145,000 requests a second, with saves of 3 to 5 ms. The aims were 3.5 µs a request on the active's thread, and more room with 200 nodes and TLS.
**The second was met, and the first was missed:** with 8 nodes the rate did not move.

## What was found

Shares of a core, from `/proc`, in three closed loops of f96ae8de on a quiet machine. The servers had 8 cores.

| | Thousands a second | An active's thread | Its writers | A mirror's thread | Each log's thread | Each mirror's warm-up |
|---|---|---|---|---|---|---|
| One stripe | 142 / 140 / 145 | 96 to 97% | 106 to 109%, with their spinning | 43 to 45% | 11 to 14% | over |
| Four stripes | 67 / 63 / 67 | 39 to 42% | 14 to 17% | 13 to 16% | 6 to 8% | 23 to 30% |

- **One stripe is limited by the active's thread,** at 6.7 µs a request. Scaling a smaller run's profile puts about 85% of that in its logic, and the rest in sockets.
  Applying is half of the logic, and lock messages with their copies over a third. The profile is flat.
- **Four stripes were measured while eight mirrors warmed up.** That and compiling took 3 of the 8 cores, 36 s into the run.

A throw-away driver played booking's batches and visits over 200 TLS connections, with no seats or map. The three servers shared three cores of a loaded machine. These are medians for a block, in ms.

| | Gathering | `fdatasync` | Until the core knows of it | Until a mirror's answer is read | Applying | All |
|---|---|---|---|---|---|---|
| 15,000 a second | 0.24 | 0.20 | 0.32 | 0.37 | 0.05 | 0.69 |
| Closed loop | 0.54 | 0.36 | 3.35 | 3.07 | 0.57 | 5.45 |

**So under load a save waited for rounds of the sockets, and not for disks.** Polling, reading and decrypting were about a third of the thread.

## Roofline

A read with its TLS costs about 5 µs, and a write 10 or more, at 0.5 to 1 of each for a request. Any thread can do those. What must stay on the core's thread is the logic,
so a stripe with 200 nodes should come near one with 8. A save needs half a gathering, a force and a mirror's round trip: 0.7 ms.

## Each change

| Change | Its gain |
|---|---|
| The loop only notes which sockets are ready. Helpers read and decrypt them, and the loop reads any that they have not come to. Every 0.12 ms it attends to the disk and the mirrors | Most of the table below, by reasoning; it was not timed alone. On three cores, knowing of a force fell from 3.35 to 1.72 ms, while the rate fell from 80,000 to 67,000 in a busier period |
| The second mirror gets its blocks every 5 ms, in one write, unless the first is late | Both mirrors together took 44 to 50% of a core, against 54 to 59%. Three servers on two cores, two runs each at 20,000 and 50,000 a second |
| With many nodes, an invalidation waits up to four ticks for a frame to ride on | Not measured with real nodes. The driver has few invalidations: 1.04 frames a request fell to 1.00 |
| A warm-up rests longer when it has waited for a processor | 5 to 9% of a core for each mirror, against 9 to 16% in the run beside it and 23 to 30% above. It lasts longer in return |
| A lock's many holders are remembered to be readers | Looking at each was 11% of an active's thread in a profile of `day` on 200 nodes. Not timed afterwards |
| The lock history is sifted three steps for each batch | All at once it was 1.2% of a mirror's thread, which works out at a stall of about 8 ms every 0.7 s. Not timed afterwards |

The driver against the first five changes, with servers on 12 cores. Each is one run, on a busy host. A change's median and p99 are in ms.

| | 20,000 a second | 60,000 | 100,000 | Closed loop | Its server CPU, µs |
|---|---|---|---|---|---|
| 2807e597 | 2.1, 10 | 16, 64 | 75, 187 | 132,000 | 31 |
| With them | 2.2, 7.3 | 3.3, 11 | 4.5, 14 | 205,000 | 22 |

With 8 real nodes, 48403847 served 61, 107 and 126 thousand a second. With these changes taken out, one run timed out and the others served 110 and 121 thousand.
The host was very busy, most of all in the first pair. In the other two, the servers' CPU fell from 29 and 26 µs a request to 26 and 23.
Both comparisons also had the pacing that is described next.

## What lost

- **Gathering a block for half the time by which saves exceed the quickest.** The guess was that scarce cores go mostly to each block's wake-ups.
  On two cores at 50,000 a second, a request cost 23.8 and 23.8 µs against 23.7 and 26.0, and a change took 5.9 and 5.5 ms against 4.5 and 4.3. Delay makes blocks larger by itself.
  It is `SaveDelay` in a149c0e0, and has been removed. It was not timed alone on a slow network.
- **Reading threads that own their sockets** were not built. Every message would pay a second wake-up, also on an idle stripe and on scarce cores.
- **A least gap between frames to a node** was not built. At 175 frames a second, a gap of 2 ms works out at 5% fewer. Holding every frame for 2 ms would save 26%.

## What is left

The logic, at about 5.7 µs a request, is all on one thread. Much more than 150,000 requests a second needs a second stripe, or the store and the locks on threads of their own.
