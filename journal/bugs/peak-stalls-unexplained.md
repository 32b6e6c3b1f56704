# Calls stalled for seconds at the peak, with no fault (not reproduced)

**Found** by a model, in [the run with 200 nodes](../measurements/earlier-benchmarks.md#91740197-on-many-machines). Thirty seconds of 600 had a p99 over 1 s for no known reason, and single calls took up to 30 s.

| Tried, at about 99fe21fb | Result |
|---|---|
| [35 minutes of `day`](garbage-lags-at-peak.md), with four nodes on three stripes | Every second served over 1,000 requests, and the slowest of 210,000 fare changes took 0.7 s. The run was overloaded, so its other calls' times would hide one that hung |
| A simulated rush of 60 nodes for one seat map on four stripes, with an active frozen | The rate was back within a second, and the lock did not keep moving |

Two causes that have since been fixed would fit: [a speculation that hung](speculation-awaits-settled-batch.md), and [one conflict that failed a whole run](one-conflict-fails-whole-run.md).
Neither is shown to have been there. No test shows the stalls, and only a run on many machines can say that they are gone.
