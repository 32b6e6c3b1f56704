# What the fixes from 085787391 to fe45b2903 cost

Each commit ran three times, in turn, on one machine that ran nothing else. The servers had 8 cores and the nodes 12.
`booking` had 64 threads, 25 s of warm-up and 8 s at each rate. `hot --in-place 100` had 20 s and 6 s. No call threw, and every audit passed.

| Figure | 085787391 | fe45b2903 |
|---|---|---|
| `booking`, p99 at 100,000 a second | 13.9, 23.4 and 23.3 ms | 32.1, 114.7 and 28.4 ms |
| `booking`, closed loop | 152,833, 153,881 and 150,002 a second | 153,161, 141,038 and 146,363 |
| `hot`, in place | 8,464, 8,997 and 9,019 a second | 9,423, 9,348 and 9,391 |

So `booking`'s median rate is 4% lower, and its p99 is worse in every run. `hot` is 4% faster. The host withheld the most processor time in the second run of fe45b2903.

No fix was timed by itself, so the cause is not known. These lie on that path: the sleepers' queue in `Mutex`, a mirror's count of its backlog, the turns for large objects, and the notes of an atomic body's reads.
