# One run in three fell behind at 75,000 requests a second (not reproduced)

**Found** by a model, in [the benchmarks](../measurements/earlier-benchmarks.md#booking-for-60-s). That run's nodes paused for 67 to 81 ms at each collection, against 11 to 15 in the others.

| Tried | Result |
|---|---|
| Three runs of 30 s at that rate, on a quiet machine at 45bfa442 | A p99 of 4.7 to 5.0 ms |
| The same rate on six cores, at 99fe21fb | It says nothing: they served 8,480 a second |

The cause is not known, so nothing was changed, and no test shows it. Long pauses would fit other work on the nodes' cores, but nobody recorded the machine's load.
The next try needs the whole machine, many runs, and the nodes' `-Xlog:gc+cpu`, which tells a starved pause from one with more to do.
