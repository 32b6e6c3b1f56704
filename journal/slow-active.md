# A slow active

## The problem

On real machines at 20,000 requests a second, an active kept its role while two healthy mirrors stood by.
A disk capped at 200 operations a second held p99 at 170 ms, against a normal 11. Losing 5% of its
packets gave 200 to 600 ms, and 40 ms of delay built a backlog of 7 s. Every rule for yielding looked for
no progress at all.

## What to measure

| Option | Judgement |
|---|---|
| The time to save a record | It rises under overload too, and says nothing of how a mirror would do |
| Nodes report their latency | It sees the most, but a sick node could move the role, and nodes do no work with mirrors to compare with |
| The active times its mirrors | A paused process sends nothing while paused, so it misses its own pauses |
| Each mirror times both other servers, and every server its disk (chosen) | One observer compares two servers, so its own slowness cancels out |

The figure is the age of the outstanding wait, averaged over a second. A median would miss packet loss,
where most trips are quick and a few take 200 ms. A maximum would fire on each garbage collection.

These values are calculated, and the threshold of 5 ms lies between them:

| Case | Delay |
|---|---|
| Round trips of 1 ms | 0.02 ms |
| A pause of 50 ms each second | under 1 ms |
| 40 ms added to a link | 13 ms |
| Writes of 45 ms | 22 ms |

The average is capped at 40 ms, so one stall of any length is forgotten in 2.1 s. The active must be
slow for 3 s, so one stall never moves the role.

## Not flapping

A mirror does less work than the active, so under overload it always looks healthier. Late answers are
therefore excused while the active's thread runs 80% of the time. That misses an overloaded machine
which the server shares. So a successor must also be prompt for 10 s before it may hand over in its turn.
Overload then costs one switchover at most.

## Measured

On one 32-core machine that other work kept at a load near 40, with `bench booking` and 4 nodes:

| Run | Result |
|---|---|
| Closed loop, 256 threads a node, 149,000 requests a second, p99 42 ms, 20 s | No switchover |
| 10,000 a second; the active stopped for 80 ms of each 100; twice, 17 s apart | A mirror served after 3.0 s both times. No call failed, and the slowest took 250 ms |

On real machines at commit ce83d89, with each server on 8 cores of its own and 21 nodes at 20,000 plain requests a
second, where p99 was normally 10 to 15 ms. One run of 20 s each:

| Fault on the active | p99 in each second from the fault, ms | Result |
|---|---|---|
| Its disk capped at 200 operations a second | 246, 848, 1,466, 1,516, 1,057, 14 | Replaced; 5 s of slow service |
| 40 ms added to what it sends | 191, 590, 1,303, 1,827, 1,753, 1,860, 28, 14 | Replaced; 6 s of slow service, with the backlog |
| 5% of its packets lost | 200 to 620 throughout | **Not replaced** |

The simulator makes a lost frame wait 200 ms, and there the active is replaced. The likely cause of the miss: the links between
servers are busy, so TCP repairs their losses at once, while a node's quieter link waits for a retransmission timer. Nothing
times those links yet. Nodes that pinged the mirrors as well as the active could compare them.

## "A message came out of turn"

A link takes no message before the peer's first `State`. After a lost packet, an active that dialled
read its peer's `Hello` and `State` in one pass. If that pass also had records to ship, it sent its
`Offer` before its own `State`, and the mirror dropped the link. Offers now wait for that first `State`.

## What failed

The pings shifted the simulator's random draws, and a test of pushed changes went from two fetches to
three. Its reader read just ahead of each change, which is on the border of what a node takes for a
steady reader. It now reads midway between changes, with the same limit.
