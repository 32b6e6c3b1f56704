# What the fixes after 61f5d626 cost

Comparisons, each of three alternating runs on an idle 32-core machine, with `./oneheap bench WORKLOAD --seconds 10 --warm-up 15`.
The figures are thousands of requests a second in a closed loop. The last is in [cost-of-the-rules.md](cost-of-the-rules.md).

The first was at 69025515, with about three quarters of the fixes in. Its purpose was to find a collapse of the hot lock early. There was none.

| Workload | 69025515 | 61f5d626 |
|---|---|---|
| `booking` | 65.4 / 70.1 / 61.7 | 50.8 / 75.0 / 74.7 |
| `booking --stripes 3` | 34.0 / 35.2 / 31.2 | 42.4 / 46.7 / 48.8 |
| `hot` | 59.3 / 56.6 / 54.8 | 55.5 / 63.3 / 63.0 |

The host was busy during the first run of 61f5d626, and somewhat during the last of 69025515.

The second, in which every audit passed and `hot` had no hand-offs:

| Workload | aa6e5239 | 61f5d626 | p99 in ms, aa6e5239 | p99, 61f5d626 |
|---|---|---|---|---|
| `booking` | 54.9 / 65.2 / 68.2 | 73.9 / 62.2 / 75.2 | 16.8 / 14.5 / 12.5 | 11.1 / 13.1 / 10.7 |
| `booking --stripes 3` | 30.5 / 34.4 / 30.7 | 38.8 / 41.3 / 47.6 | 38.4 / 37.6 / 37.4 | 35.3 / 36.1 / 32.4 |
| `hot` | 53.8 / 56.1 / 59.4 | 55.6 / 64.8 / 63.4 | 7.8 / 8.5 / 6.8 | 8.6 / 6.9 / 7.1 |

By the medians of the second comparison, `booking` lost 12%, `hot` 12%, and `booking` on three stripes 26%. Only the last is outside the
older commit's range. It goes with the one floor for each node (`unshared-signal-misses-change.md`): catch-ups rose from 0.03 to 1.15 a request.

The third ran for 8 s after 10 s of warm-up, with the fixes for values, signals and dated stamps in. Every audit passed, `hot` had no hand-offs, and the runs took 12% more processor time.

| Workload | 26b8146b | d425915b |
|---|---|---|
| `booking` | 52.5 / 50.7 / 54.8 | 46.2 / 53.4 / 65.9 |
| `booking --stripes 3` | 23.5 / 30.9 / 30.4 | 27.8 / 24.9 / 33.1 |
| `hot` | 56.1 / 56.1 / 56.0 | 55.6 / 54.2 / 60.7 |

The host was busy during the first two runs of d425915b.

The fourth:

| Workload | 83f23860 | 61f5d626 |
|---|---|---|
| `booking` | 46.3 / 50.0 / 52.5 | 53.5 / 70.6 / 72.4 |
| `booking --stripes 3` | 29.4 / 26.5 / 27.4 | 32.9 / 39.9 / 47.8 |
| `hot` | 48.6 / 50.1 / 52.4 | 54.1 / 54.5 / 61.3 |

By its medians, `booking` has lost 29%, 31% on three stripes, and `hot` 8%. Only the first five seconds of each of its runs were kept, so its audits were not seen. Shorter runs of all three at that commit passed theirs, with no hand-offs in `hot`.

The fifth:

| Workload | 0d541cd0 | 61f5d626 |
|---|---|---|
| `booking` | 48.3 / 50.8 / 50.4 | 52.6 / 69.9 / 66.4 |
| `booking --stripes 3` | 24.1 / 24.0 / 26.4 | 34.7 / 44.8 / 40.8 |
| `hot` | 51.2 / 49.0 / 52.7 | 56.9 / 62.4 / 57.3 |

By its medians, `booking` has lost 24%, 41% on three stripes, and `hot` 11%. Its runs took 27% more processor time. The further loss on three stripes was not traced.

The sixth:

| Workload | 0867371f | 61f5d626 |
|---|---|---|
| `booking` | 44.1 / 49.8 / 49.7 | 56.3 / 69.2 / 64.0 |
| `booking --stripes 3` | 23.3 / 30.4 / 25.6 | 28.9 / 43.3 / 45.0 |
| `hot` | 51.0 / 50.0 / 49.3 | 49.0 / 61.7 / 62.8 |

By its medians the losses are 22%, 41% and 19%, with 25% more processor time. The new commit's `hot` is where it was, and the old one's ran faster.

The last, at 306ff557, is [in the manual](cost-of-the-rules.md). By its medians the losses are 25%, 27% and 14%, with 24% more processor time.

No fix was timed alone. Not timed at all: a node's start, renderings, a concurrent map's `size`, queues, web sessions, and the stall of a failover.
