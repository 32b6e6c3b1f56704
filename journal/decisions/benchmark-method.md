# Measuring fairly

The targets are ratios to other products, so a flaw in the harness is a flaw in every claim.

## One harness for all

The first figures for Hazelcast and Valkey came from a separate program. Its seat step only flipped
a seat, and its audit only compared totals. Now every product implements `Desk`, and all the rest is
shared: the requests, the node JVMs, the warm-up, the clocks and the audit.

- The harness costs 0.3 µs a request: 32 threads on two cores, with a `Desk` that does nothing.
- The earlier program gave its clients a pre-touched heap, and ours had none. Now all do.

On a quiet machine the ports first reached only half to three quarters of the earlier figures.
**Wrong guess:** that each process's own session gave it its own scheduling group, and that this
cost. Without `setsid`, Valkey did 72,880 against 73,140. The cause was the machine: the same
`valkey-locks` run gave 52,000 on one host and 73,000 on another. So only runs side by side count.
These are pairs on one machine, which other work shared, in requests a second:

| | earlier program, on a Xeon | earlier program, here | this harness, here |
|---|---|---|---|
| `booking`, Valkey with locks | 70,000 | 63,000 | 73,000 |
| `hot`, Valkey with locks | 9,800 | 8,200 and 10,000 | 8,600 |
| `booking`, Hazelcast processors | 195,000 | 50,000, disturbed | 128,000, disturbed; 180,000 at its peak when quiet |
| `hot`, Hazelcast processors | 98,000 | 136,000 and 140,000 | 129,000 and 166,000 |

In the last row this harness first gave 85,000. Its processes' own sessions kept them from the raised
priority that the other program had on that busy machine. The figures shown are without `setsid`.

## Each peer's best shot

`booking`, one quiet host, single phases of 3 s. The figure is the best rate with a p99 within 10 ms.

| | no near cache | near cache | bytes a request |
|---|---|---|---|
| Hazelcast, locks | 19,000 | 26,600 | 26,400 and 3,500 |
| Hazelcast, processors | 124,000 (154,000 at 10.6 ms) | 172,000; with small pools 180,000 | 10,400 and 1,400 |
| Valkey, locks | 52,500 | 53,000 | 11,300 and 2,300 |
| Valkey, scripts | | 86,500 (96,000 at 10.05 ms) | 1,500 |

- **Near caches.** Hazelcast's own is invalidated after the write, so it is wrong under a lock. A
  cache that is checked by an edition number in each request is right, and here it always hits once
  it is filled. **Wrong guess:** that this would double the peers. It removes most of their bytes but
  none of their round trips, and those are their cost.
- **Valkey without locks** was added, since `@Delegated` should face server-side code in both products.
- **Hazelcast's pools**, cut to fit the cores, help locks and cached processors. On `hot` they gave
  78,000 against 85,000, so uncached processors keep the default ones.

## Warm-up

A fixed 20 s measured JVMs that spent 39% of their CPU compiling. The warm-up now ends when the nodes
compile for under 5% of a round, and each result says how much they still did. Several loads run as
phases on the same nodes, so that a curve pays for one warm-up.

200 JVMs cannot each spend a minute in the optimising compiler on 12 cores. Above 32 nodes on a
machine they use only the quick compiler, and at a twentieth of its usual thresholds. That is a step
in the plot of the hot lock against nodes. They also start 12 at a time, so that those that have
joined keep their leases.

## Figures that need no help from the product

- **Staleness** is the age of the version that a read saw. The exact figure needs each write's
  acknowledgement time from the writer. The age needs only clocks, and is never too low.
- **Hit rate.** The node's count of faults would miss a lock's round trip, and a threshold on latency
  would count a pause as a miss. A read is a hit if the node received no bytes meanwhile.
- **The best fixed choice** depends on how many sessions fit. A session of 9.7 KB took 29 KB in the
  cache when this was written, so each run measures that first.
- **Open loops** are staggered between nodes. At 2,000 a second, 200 nodes in step would offer 10
  bursts of 200.
