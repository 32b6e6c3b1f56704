# Slow calls in the check of the promises have no control (open)

**Found** by a model, in [the check's records](../decisions/checking-the-promises.md). Writes of up to 19 s broke `failover`, and were put down to starved cores.

Seed 421462671 was run again on two stripes, at 99fe21fb. The deck has changed since, so these are not the first run's faults.

| Run | Faults | Broken |
|---|---|---|
| Three cores, the whole load | 1, and it ended there | `moment` 3, `moment-existed` 2, `recovering` 1 |
| Six cores beside a build, `PACE=500` | The same | `moment` 5, `moment-existed` 5, `recovering` 1 |
| Six cores, `PACE=500`, no renderings or web nodes | 9, and it ended there | `failover` 1, `recovering` 1 |

- In the first two, renderings took up to 75 s and came out split. Others were not served for a minute, which ended the runs.
- The third kept `failover` through its first eight faults, of which five struck an active and one was a rolling restart.
  After a whole stripe was frozen, one call took 8.5 s, and two `try-outer` threads were not served for a minute.

So there is still no control that passes, and starvation is neither shown nor ruled out. The causes of these violations were not found. Nothing was changed, and no test shows the slow calls.
