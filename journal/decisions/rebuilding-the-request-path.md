# Rebuilding a request's path

## The problem and the floor

`booking` held 25,000 requests a second within a p99 of 10 ms, and Hazelcast 100,000. Twice that on 12 cores allows 40 µs of node CPU in a closed loop,
3.5 µs on the active's thread, and young pauses of 9 ms. A hand-written skeleton took 26, 2.1 and 5 to 9.

## What was built, and what was not

| Part | Entry |
|---|---|
| No interning on reads | [strings-without-interning.md](strings-without-interning.md) |
| One sleep for a call | [serving-sleeping-callers.md](serving-sleeping-callers.md) |
| Locks, drafts and batches with no mutex | [lanes.md](lanes.md) |
| Unboxed copies | [field-reads.md](field-reads.md) |
| A visitor as one entry of the cache | [bundles-in-the-cache.md](bundles-in-the-cache.md) |
| The active's thread | [server-hot-path.md](server-hot-path.md) |
| The seat step without its lock | [speculation.md](speculation.md) |
| The active's cache misses and pauses | [active-cache-misses.md](active-cache-misses.md) |
| A node's pauses | [cards-and-weak-entries.md](cards-and-weak-entries.md) |
| Web requests | [web-request-path.md](web-request-path.md) |

Saved homes were not built, so messages, handles and drops are still one for each object. Covers, which end the waits for a floor on several stripes, do without them.

## At full size

Closed loops of 6 to 10 s, three runs each. Rows with one letter took turns on one machine. A star marks a run on a busy host.

| | Commit | Adds | Thousands a second | Node CPU, µs | Pause, ms |
|---|---|---|---|---|---|
| A | aa8d567c | | 25* / 49 / 50 | 465* / 215 / 218 | 142* / 140 / 101 |
| A | ce957686 | No interning | 32* / 88 / 70 | 280* / 101 / 136 | 59* / 39 / 50 |
| B | d1d34cd2 | The cache's entries; compiled `synchronized` methods | 89 / 103 / 87 | 108 / 92 / 108 | 42 / 34 / 43 |
| B | 6db39d7c | Unboxed reads, lanes, the end of the seats' slow mode | 129 / 118 / 131 | 76 / 78 / 68 | 32 / 29 / 27 |
| C | | Speculation, and later work on the active | 109* / 121* / 107* | 84* / 78* / 82* | 38* / 37* / 37* |
| C | | A writer that spins while the active is saturated | 114* / 120* / 129* | 85* / 84* / 78* | 55* / 59* / 86* |

Only interning and the host were timed alone at this size. The other entries have smaller runs.

- **The bottleneck moved to the active.** At 6db39d7c the nodes were a fifth idle, and a change's median was 4 ms. At 100,000 a second p99 was 34 to 65 ms.
- **Speculation** took a seat's median from 1.6 to 1.8 times a change's to 1.15 to 1.35. It added no throughput, since the active is the limit.
- **The spinning writer** gained about 7%, within the noise, for 4 µs more of server CPU. It is commit 803fc799, which the next one removes.
- **`hot` fell**, from 52,000 to 39,000 a second in the one pair of runs on a quiet host. The cause is not traced. Suspects are speculation's first tries, and calls that wait to leave together.

## After the work on the active and on pauses

Three alternating runs on a quiet host, with 36 s of warm-up and phases of 8 s.

| Commit | Closed loop, thousands | Its node CPU, µs | p99 at 100,000, ms | At 120,000 | Pause there, ms |
|---|---|---|---|---|---|
| 8e7eedae | 112 / 128 / 142 | 86 / 78 / 71 | 153 / 86 / 26 | 245 / 295 / 40 | 31 / 25 / 25 |
| The logic of 46629100 | 143 / 151 / 142 | 70 / 62 / 68 | 41 / 96 / 20 | 43 / 49 / 30 | 21 / 20 / 15 |

- Under a synthetic driver, a change takes 1.4 to 1.9 ms at 150,000 a second. With real nodes it takes 2.8 to 4.6 at 100,000.
- **A wrong guess** was that the nodes' cores had become the limit. At a149da52, with 28 s of warm-up, nodes on 24 cores served 162 / 151 / 147 thousand, and on 12 cores 157 / 157; a third such run was cut off at 90 s with no result.
  The p99 at 120,000 fell only from 35 / 30 ms to 18 / 21 / 20. So one thread still sets the rate: probably the active's, which real nodes load more than the driver does, or else each node's network thread.
- An open loop costs a node 35 to 40 µs more than a closed one, since each request also sleeps until it is due, and wakes an idle core.
- **Virtual threads gained nothing.** At 8e7eedae, in the one pair of runs on a quiet host, JDK 25 with them served 113,000 at 75 µs, and JDK 17 without 147,000 at 61.
  The other two pairs, on a busy host, were 60 against 73 and 92 against 79. They saved the skeleton a third of its CPU, so that path deserves a profile.

[earlier-benchmarks.md](../measurements/earlier-benchmarks.md#while-the-request-path-was-rebuilt) has the open loop. At 141309a1, 60 s at 60,000 a second had a p99 of 6.1, 6.0 and 5.6 ms, and 6a3c0785 fell behind or passed 100 ms at 50,000.
