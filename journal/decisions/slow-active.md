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

The figure is the age of the outstanding wait, averaged over a second at first, and [now over half of one](#sooner). A median would miss packet loss,
where most trips are quick and a few take 200 ms. A maximum would fire on each garbage collection.

These values are calculated, and the threshold of 5 ms lies between them:

| Case | Delay |
|---|---|
| Round trips of 1 ms | 0.02 ms |
| A pause of 50 ms each second | under 1 ms |
| 40 ms added to a link | 13 ms |
| Writes of 45 ms | 22 ms |

The average is capped at 40 ms, so one stall of any length is forgotten in about a second. The active must be
slow for 2 s, so one stall never moves the role.

## Not flapping

A mirror does less work than the active, so under overload it always looks healthier. Late answers are
therefore excused while the active's thread runs 80% of the time. That misses an overloaded machine
which the server shares. So a successor must also be prompt for 10 s before it may hand over in its turn.

That was not enough: with 200 nodes on real machines the active changed once or twice in each run, once for a "slow disk"
while it loaded data. Each calm between two phases ended the trial. What tells the two apart is that sickness comes without
a rise in load. So a server remembers the most batches and bytes a second that it has carried while prompt for 3 s,
and nothing counts while it has 15% more. Only the simulator has tested this rule.

It has two costs. A load that creeps up can still move the role once. And a server that is already sick when it first meets a heavy
load keeps the role until the load falls.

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
servers are busy, so TCP repairs their losses at once, while a node's quieter link waits for a retransmission timer.

## Sooner

Of the 6 s with a delayed link, about 3.5 went on deciding and the rest on the backlog, which grows with that time. The average now
has half the memory, and a delay of 10 ms or more must last 2 s. A marginal one must last 4 s. In the simulator a slow disk or a
delayed link is replaced within 3 s. The runs on real machines have not been repeated.

## The links to nodes

| Option | Judgement |
|---|---|
| Nodes compare round trips to the three servers | The active's link is the busy one, so under load it always looks worst |
| The kernel's count of retransmissions | Java has no portable way to read it |
| Each node decides alone, after several stalls | One stall in ten seconds on each of 21 nodes is enough for the p99 above, and no node would see several |
| Nodes report each silence that the mirrors do not share, and the active counts the nodes (chosen) | A busy link is never silent, so load does not show. A healthy node sends next to nothing more |

Every node notices a pause of the active too. The mirrors have counted that already, so complaints are ignored for 3 s after it.

Real processes, with 4 nodes behind a proxy that held 5% of what a server sent them for 200 ms, on a machine with a load near 80:

| Lossy | Result |
|---|---|
| All three servers, for 20 s | No switchover |
| The active; twice, 21 s apart | It handed over after 3.3 s both times |

Real packet loss has not been tried again.

## Slow from its own work

With 200 nodes and 3 million sessions on four stripes, three actives handed over with no fault: two for their disks, and one for late answers.
Its thread was 42% busy, so the rule on saturation did not apply. The logs had no figures, so both causes below are inferred. They have the three delays now.

A mirror is a fair comparison only while it does the same work. It does not in two cases.

| Case | Chosen | Not chosen |
|---|---|---|
| Each server writes its snapshots at its own time, at up to 200 MiB/s | After 0.5 s of slowness the snapshot pauses. If the slowness ends, it was the snapshot | Excusing the disk during a snapshot. One of 7.5 GB takes up to three minutes |
| Only the active's link carries the nodes' traffic. Round trips there took up to 30 ms, which is a delay of 9 ms | Unless the load is light, late answers count only from 10 ms | A longer wait. Such a delay lasts as long as the peak does |

So a busy active now keeps the role with up to about 30 ms added to its link. Only the simulator has tested these rules: each has a story in `SlowActiveTest` that fails without it.

## A new active gave up early

On a machine with three times as many busy threads as cores, `StripeCommandsIT` switched over to a new server, which handed over again within 1.93 s.
The rule needs 2 s. The detector timed each tick from its last judgement, and a mirror makes none. So the first tick in the role counted as a pause of 0.5 s,
just when cold code and check-ins slow a server. Ticks are now timed in every role. In the simulator a slow successor kept the role for 1.49 s before, and keeps it for the 2 s now.
One that is starved for longer still hands over, as it should.

## "A message came out of turn"

A link takes no message before the peer's first `State`. After a lost packet, an active that dialled
read its peer's `Hello` and `State` in one pass. If that pass also had records to ship, it sent its
`Offer` before its own `State`, and the mirror dropped the link. Offers now wait for that first `State`.

## What failed

The pings shifted the simulator's random draws, and a test of pushed changes went from two fetches to
three. Its reader read just ahead of each change, which is on the border of what a node takes for a
steady reader. It now reads midway between changes, with the same limit.
