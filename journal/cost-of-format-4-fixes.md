# What the fixes after 61f5d626 cost

Two comparisons, each of three alternating runs on an idle 32-core machine, with `./oneheap bench WORKLOAD --seconds 10 --warm-up 15`.
The figures are thousands of requests a second in a closed loop. The second comparison is in [benchmarks.md](../docs/benchmarks.md#this-release).

The first was at 69025515, with about three quarters of the fixes in. Its purpose was to find a collapse of the hot lock early. There was none.

| Workload | 69025515 | 61f5d626 |
|---|---|---|
| `booking` | 65.4 / 70.1 / 61.7 | 50.8 / 75.0 / 74.7 |
| `booking --stripes 3` | 34.0 / 35.2 / 31.2 | 42.4 / 46.7 / 48.8 |
| `hot` | 59.3 / 56.6 / 54.8 | 55.5 / 63.3 / 63.0 |

The host was busy during the first run of 61f5d626, and somewhat during the last of 69025515.

By the medians of the second comparison, `booking` lost 12%, `hot` 12%, and `booking` on three stripes 26%. Only the last is outside the
older commit's range. It goes with the one floor for each node (`bug-unshared-signal-misses-change.md`): catch-ups rose from 0.03 to 1.15 a request.

No fix was timed alone. Not timed at all: a node's start, renderings, a concurrent map's `size`, queues, web sessions, and the stall of a failover.
