# One heap on many stripes

One stripe of 8-core servers kept p99 under 10 ms only to about 10,000 requests a second from 200
nodes ([the curve](../measurements/one-stripe-on-machines.md)), and cannot hold 30 GB. The customer needs 136,000.
[The manual](../../docs/internals/stripes.md) has the result, and the other `stripes-*.md` files have each part's details.

## Stripes, one hub, or relays

| | One hub | Relays in front of one hub | Stripes |
|---|---|---|---|
| Data | One machine's memory and disk | The same | Spread |
| Ceiling | One thread's batches, measured at about 130,000 requests a second | The same thread, with fewer packets | That, times the count |
| A change at home | 2 trips, a save being one | 3 | 2 |
| A seat step | 3 | 4 or more | Nearly always spans two stripes |
| Order | One stream | One stream | Needs floors and a commit protocol |
| A failover stalls | Everyone | Everyone; a relay's death also stalls its nodes | The callers that need that stripe |

Relays were only worked out on paper. They cure the packet queues that set one hub's p99, but add a trip
to everything and leave the data where it is. Stripes were chosen.

## A stricter form of the first rules

The first design came from a throw-away model that passed 1,400,000 seeds. It let batches from several
nodes interleave on one object between a vote and its outcome. That needed a second, local stamp for each
part, a past that replays changes by either stamp, moments that carry a count of the node's attempts, a
queue of unsent batches, merging, and calls that every stripe can claim.

Reading those rules against the code showed one more cost. Since they were modelled, stripes have begun
to refuse [lost updates](lost-updates.md), and a vote cannot promise that if another batch may change the
object before the outcome. So an object had to be exclusive to its undecided part in any case. Most of
the rest then fell away.

| First design | Built | What it costs |
|---|---|---|
| Parts interleave, and are applied at a local stamp | One undecided part on an object. Every batch has one stamp, everywhere | Two locks on one object, used from two nodes at once, abort or wait |
| A node's own batches raise no floor, and a moment counts them | They raise it. A moment stays a stamp | A thread that has just written on one stripe may wait for `through` on the next |
| Dependent batches queue on the node, and merge | A thread waits before it publishes, and a batch over several stripes pins its locks | A lock under such batches turns once a round. The model had 625 sections a second for that. Hot locks are shipped, and a run gathers its calls, which is merging by other means |
| Clocks run on time | Lamport counters | A quiet stripe learns of a stamp only from a node. One stripe keeps its dense, short stamps |
| Each of a call's stripes can claim and decline it | Only the hot lock's stripe | While that stripe is down, its callers keep their other locks |
| Stripes tell each other when to forget an outcome | The node does, in its next part | Kept commits pile up while one participant is down |
| A stamp for each lock, and a table for forgotten ones | Only the hashed table | A collision raises a floor needlessly |

Three simpler ideas were rejected on paper.

| Idea | Why not |
|---|---|
| A grant carries the stripe's clock, so locks need no stamp | The clock is ahead of `through` by the unsaved batches, so each grant would wait for a save |
| A one-stripe batch that meets an undecided part is refused and sent again | Its lock may already have left, riding behind it |
| One floor for the whole node | Estimated at 0.35 to 0.5 more trips a request on 6 stripes, against 0.1; and one failover stalls all |

Review of the stricter rules, before any code, found these holes in them.

- A node that has expired on a stripe never hears that its part there is decided, so it could never let the
  others forget. An expiry is now told only after the node's parts are decided.
- Counters have no time in them, so a moment opened at a quiet stripe's `through` could lie far in a busy one's past.
- `through` can pass a part's stamp before the last vote arrives, so a moment could move on over half a batch.
- Two stripes could give the same stamp, and the check on lost updates tells writers apart by stamp alone.

## What limits it at 10,000 nodes

This is arithmetic, not measurement. At the customer's rate for each node, 10,000 nodes make 7.5 million
acquisitions a second.

| Limit | At 10,000 nodes | Remedy |
|---|---|---|
| Stripes | A set of stripes is one `long`, so there are at most 64. Each would carry 117,000 a second, near its ceiling and far past its p99 | Wider sets. Ids allow 1,024 |
| Connections | Each node keeps one to every server: 192 for a node and 10,000 for a server | Keep none to mirrors, and join a stripe on first use |
| Upkeep | 4 renewals and 2.5 pings a second from each node are 65,000 packets a second at every active, whatever the count of stripes | Renew with other traffic; longer leases |
| Packets | A node sends each stripe 12 requests a second, so no two share a packet | Relays, after all: one for each rack |
| A failover | 10,000 check-ins and TLS handshakes. One node that is away holds up undeclared locks for a lease, and at this size one nearly always is | Log who has which ranges of locks |
| Garbage | A cycle needs a report from every node, and 30 s with no expiry of one that has not reported | Send nodes the unmarked ids instead; a grace for each node's ids |
| The hottest lock | Zipf 0.99 sends it 82,000 sections a second, nearly each with a part on another stripe | Split the seat map |

So the first wall is upkeep and packets, which more stripes do not divide, and then the failover.

## On 200 nodes, the hottest lock collapsed

The first run on 8 stripes served 40,000 requests a second, half of what one stripe did, and some seat steps took 16 s.
Counting each offer's fate showed that for 40 s at a time nothing was shipped at all. The hottest lock had a queue of nearly every
node, each turn took a round of parts, and the calls at the queue's end grew stale after a second and were declined.

| Guess | Change | Closed loop, a second | What was left |
|---|---|---|---|
| | None | 39,895 | |
| Declined callers join the queue, and keep it long | A late decline is offered again, up to 8 times | 154,630 | It recovered only when the load paused. The whole warm-up was stuck |
| Eight times is too few | Up to 64 | 79,576, at the customer's size | The queue came and went, with no declined caller in it |
| The nodes that serve calls keep it alive | A node serves all its calls in its turn | 146,175 | Nothing stale after the first 4 s |

The last guess was the cause. On one stripe a node runs all its waiting calls at once, and leaves. Across stripes calls get ready a
few at a time, so a node ran some, gave the lock up, and queued again for the rest. That made it the queue's end, where all new calls go.
The simulator has at most four nodes, whose queue is never a second long.

## On real machines

[earlier-benchmarks.md](../measurements/earlier-benchmarks.md#on-many-machines) has the figures. Eight stripes gave twice the load of one at the same p99, where the aim was six times.

- Latency rises with load while the servers idle. In one sample under load, the busiest server thread and the tunnel each used a fifth to a third of a core.
  Yet the median `change`, which is one trip and one save on one stripe, went from 5 ms at 40,000 a second to 19 ms in the closed loop.
- A request cost 450 to 950 µs of CPU on the nodes there, against about 80 on one machine. A node makes 750 requests a second for 8 stripes,
  so nearly every message has a packet and a thread's wake-up to itself.
- So the limit appears to be packets on the nodes' machines, or the network under them. We did not sample those machines under load, so that is an inference.
  Stripes divide the active's packets, and multiply a node's. Relays, or fewer and larger nodes, would test it.
- A seat step takes three times as long as a `change`, against 1.5 times on one stripe by the count of trips. It is a tenth of the requests, so it sets p99.
- At the customer's size, stripes changed their actives with no fault injected. One gave its disk as the reason during loading, and later its links to the
  nodes. Twice many stripes changed in the same second and changed back 5 s later, which suggests a pause of the network. No cause was established.

Those machines drift. To see whether one stripe had become slower, the commits before and after this work ran in turn on one set of
them, with 200 nodes and 100,000 sessions. They are level, and the second pair shows the drift.

| | p99 in ms at 10,000/s | at 30,000/s | closed loop, a second |
|---|---|---|---|
| Before, `9b9753c3` | 11.4 / 13.1 | 29.8 / 40.4 | 120,158 / 72,986 |
| After, `e19447d9` | 9.5 / 10.6 | 27.0 / 34.6 | 109,384 / 76,581 |
