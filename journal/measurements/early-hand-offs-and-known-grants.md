# After early hand-offs and known grants

225d71cc against 81fed22f. Between them lie [early hand-offs](../decisions/early-hand-offs.md), [known grants](../decisions/known-grants.md),
[homes of hot locks](../decisions/homes-of-hot-locks.md) and [entries under a hot lock](../decisions/entries-under-a-hot-lock.md), among others. These runs do not tell the changes apart.

By medians, a lock that must move is 1.85 times as fast with 25 threads a node, and 3.4 times with one. The closed loop of `shop` is 1.46 times as fast, and level with Hazelcast.
`holds` passed 10,000 a second in every run. The closed loop of `booking` has lost nothing.

**At a fixed rate, the p99 of `booking` and of `shop` got worse, and the servers use up to a quarter more CPU for a request.** Most targets are still missed.
[Later runs](../decisions/cost-of-known-grants.md) found the cause of `booking`'s CPU, and did not see its p99 worsen.

## Method

The runs were in three sets, each on a fresh machine with 32 AMD EPYC cores, 8 nodes and one stripe. In each set the two commits took turns, three times, with fresh seeds.
Each command is `./oneheap bench ... --server-cpus 0-7 --node-cpus 8-19 --json`, in this order:

| Set | Arguments | Run at |
|---|---|---|
| 1 | `booking --threads 64 --rate 100000,0 --seconds 7 --warm-up 30` | Both |
| 1 | `hot --in-place 100 --threads 25,1 --seconds 4 --warm-up 30` | Both |
| 2 | `shop --rate 10000,0 --seconds 6 --warm-up 20` | Both |
| 2 | `holds --threads 50 --seconds 4 --warm-up 16`, in which no expiry falls due | Both |
| 2 | The same `shop`, with `--peer hazelcast-locks-cached` | 81fed22f |
| 3 | The same `holds` | Both |
| 3 | `hot --threads 25 --seconds 4 --warm-up 30 --peer valkey-locks-cached` | 81fed22f |
| 3 | `hot --in-place 100 --threads 25 --seconds 4 --warm-up 30` | 225d71cc |

They are [the earlier commands](hot-locks-and-two-stages.md), except that `hot` warms up for 30 s instead of 20. The phases are short and the nodes were still compiling, so these are not warm figures.

The host withheld the processors for these times, summed over all cores and all of a round's commands:

| Set | 81fed22f and the peers, s | 225d71cc, s |
|---|---|---|
| 1 | **145.1** / 5.5 / 0.4 | 14.7 / 2.8 / 0.3 |
| 2 | 1.3 / 0.6 / 0.8 | 0.5 / 0.3 / 0.3 |
| 3 | 0.8 / **55.7** / **19.0** | 4.8 / 12.1 / 2.0 |

Every audit passed. In the runs below no request threw, and only the first `booking` of 81fed22f left any unserved (35,439).

**The figures of set 2's six `holds` runs are lost.** The output filter expected a `phases` field, which a run of one phase lacks. Their audits passed, but whether one collapsed is unknown. Set 3 repeated them.

## Figures

A cell shows the three rounds. CPU is for one request, and a pause is the median of the nodes' collections.

| Phase | Run | Requests a second | p50, ms | p99, ms | Node CPU, µs | Server CPU, µs | Pause, ms | Compiling, % |
|---|---|---|---|---|---|---|---|---|
| `booking`, 100,000 offered | 81fed22f | 79,460 / 99,906 / 99,939 | 970.8 / 8.1 / 3.1 | Unserved / 77.8 / 28.9 | 104 / 103 / 106 | 44 / 39 / 34 | 38 / 51 / 35 | 11 / 14 / 11 |
| | 225d71cc | 97,647 / 99,934 / 99,950 | 16.0 / 5.6 / 2.9 | **1,171.5 / 442.4 / 56.8** | 117 / 111 / 105 | 45 / 44 / 42 | 44 / 40 / 27 | 42 / 20 / 17 |
| `booking`, closed | 81fed22f | 124,813 / 129,961 / 153,616 | 3.9 / 3.9 / 3.4 | 15.6 / 14.8 / 11.6 | 83 / 85 / 70 | 29 / 28 / 24 | 33 / 37 / 24 | 12 / 14 / 10 |
| | 225d71cc | 129,953 / 145,416 / 164,797 | 3.4 / 3.4 / 3.1 | 18.3 / 13.6 / 11.0 | 84 / 76 / 62 | 36 / 32 / 28 | 39 / 26 / 20 | 25 / 18 / 8 |
| `hot` in place, 25 threads, set 1 | 81fed22f | 5,286 / 6,535 / 5,895 | 36.6 / 28.7 / 32.4 | 69.1 / 57.3 / 58.4 | 286 / 257 / 298 | 295 / 251 / 268 | None / 7 / 6 | 6 / 9 / 10 |
| | 225d71cc | 10,625 / 11,396 / 10,884 | 17.5 / 16.6 / 17.3 | 38.1 / 32.1 / 40.2 | 209 / 201 / 204 | 161 / 131 / 160 | 5 / 3 / 3 | 8 / 11 / 8 |
| The same, set 3 | 225d71cc | 11,081 / 9,261 / 12,990 | 17.2 / 20.1 / 14.0 | 34.6 / 40.4 / 29.7 | 199 / 237 / 159 | 164 / 196 / 118 | 5 / none / 2 | 9 / 8 / 9 |
| | Valkey | 5,509 / 3,789 / 3,923 | 20.4 / 31.9 / 31.4 | 201.7 / 274.4 / 262.1 | 1,160 / 1,772 / 1,769 | 992 / 1,572 / 1,523 | None / 2 / 3 | 10 / 13 / 11 |
| `hot` in place, 1 thread | 81fed22f | 389 / 544 / 537 | 19.6 / 13.7 / 14.0 | 39.4 / 29.6 / 31.4 | 3,080 / 1,406 / 1,417 | 4,077 / 2,756 / 2,498 | 8 / none / none | 9 / 4 / 3 |
| | 225d71cc | 1,723 / 2,010 / 1,837 | 4.1 / 3.5 / 3.8 | 11.7 / 10.5 / 11.3 | 1,027 / 730 / 923 | 1,169 / 1,033 / 1,127 | 3 / none / none | 9 / 5 / 9 |
| `shop`, 10,000 offered | 81fed22f | 9,993 / 9,995 / 9,979 | 2.1 / 2.0 / 1.9 | 18.7 / 15.9 / 13.5 | 624 / 606 / 531 | 321 / 297 / 304 | 56 / 58 / 62 | 29 / 28 / 20 |
| | 225d71cc | 9,993 / 9,996 / 9,996 | 1.9 / 1.9 / 2.1 | **26.1 / 17.0 / 20.0** | 663 / 589 / 688 | 358 / 361 / 370 | 50 / 67 / 58 | 37 / 27 / 37 |
| | Hazelcast | 9,992 / 9,990 / 9,993 | 2.3 / 2.2 / 2.4 | 25.6 / 44.5 / 40.7 | 557 / 565 / 573 | 493 / 490 / 499 | 70 / 63 / 66 | 16 / 19 / 15 |
| `shop`, closed | 81fed22f | 18,949 / 18,366 / 23,142 | 2.3 / 2.3 / 2.3 | 207.9 / 217.1 / 188.4 | 433 / 447 / 377 | 169 / 164 / 138 | 50 / 68 / 60 | 34 / 35 / 29 |
| | 225d71cc | 24,889 / 28,631 / 27,584 | 3.4 / 3.4 / 3.1 | 149.5 / 119.8 / 129.0 | 434 / 360 / 381 | 161 / 142 / 146 | 73 / 63 / 63 | 49 / 40 / 48 |
| | Hazelcast | 26,664 / 29,333 / 26,230 | 3.6 / 3.6 / 3.8 | 305.2 / 266.2 / 350.2 | 318 / 296 / 309 | 219 / 204 / 225 | 90 / 81 / 77 | 25 / 22 / 17 |
| `holds`, set 3 | 81fed22f | 10,960 / 3,515 / 3,126 | 25.3 / 89.6 / 98.8 | 387.1 / 473.1 / 606.2 | 375 / 1,027 / 1,241 | 172 / 351 / 493 | 13 / 12 / 15 | 21 / 22 / 28 |
| | 225d71cc | 19,127 / 13,413 / 12,346 | 19.1 / 27.1 / 29.2 | 86.0 / 90.1 / 108.5 | 217 / 360 / 399 | 100 / 195 / 211 | 9 / 13 / 14 | 8 / 19 / 22 |

| | 81fed22f | 225d71cc | The peer |
|---|---|---|---|
| Hand-offs a second, `hot` in place, 25 threads, set 1 | 215 / 264 / 239 | 430 / 460 / 441 | |
| The same with 1 thread | 391 / 546 / 539 | 1,725 / 2,012 / 1,839 | |
| Smallest node share, `hot` in place, all runs | At least 0.991 | At least 0.989 | At least 0.956 |
| Smallest node share, `shop`, closed | 0.78 / 0.75 / 0.90 | 0.93 / 0.91 / 0.89 | 0.96 / 0.90 / 0.96 |
| Longest request of `shop`, closed, ms | 5,079 / 5,603 / 3,949 | 2,130 / 2,146 / 1,999 | 705 / 541 / 614 |
| Requests in the worst second of `holds` | 968 / 1,144 / 765 | 18,303 / 10,890 / 9,783 | |

- **The tail of `booking` at 100,000 a second is worse** in the two rounds that can be compared. In the quiet third round it doubled. The nodes compiled more in all three, but no run shows that this is the cause.
- **The servers use more CPU:** 14 to 24% more a request in the closed loop of `booking`, and 12 to 22% more in `shop` at 10,000 a second.
- `booking`'s closed loop was 4 to 12% faster in each round. But both commits sped up as the host grew quieter, and 225d71cc ran second, so that shows no gain.
- `shop`'s p99 at 10,000 a second is worse in each round, though the ranges overlap. Its closed loop gained, so the raised bar for a home does not bring back [the earlier loss](../decisions/homes-of-hot-locks.md#measured) in total. The bar was not timed by itself.
- No `holds` run of 225d71cc in set 3 collapsed. Each of 81fed22f had a second with under 1,200 requests. Its two slow runs met a busy host, so the medians overstate the gain. In the quiet round it is 1.75 times.
- Valkey's two slow runs were in those same rounds. In the quiet round OneHeap served 2.01 times as much. [On another machine](earlier-benchmarks.md#hot-without-shipping) Valkey served about 6,500.

## Targets

Figures are the medians of 225d71cc.

| What | Target | Measured | Verdict |
|---|---|---|---|
| `hot --in-place 100`, 25 threads | 20,000 a second | 10,884, and 11,081 in set 3 | Missed |
| | Twice Valkey's locks | 11,081 against 3,923: 2.8 times, but 2.01 in the only quiet round | Met, with no margin shown |
| | A p99 under 50 ms | 38 ms, and at most 40.4 in six runs | Met |
| | Each node gets half its share | At least 0.98 | Met |
| The same with one thread on each | 1,800 hand-offs a second | 1,839, and 1,725 in the worst run | Met by the median |
| The recipe for holds, one train | 10,000 a second | 13,413, and 12,346 in the worst run | Met while no expiry falls due |
| `shop` | 60% of `booking`'s rate within 10 ms | A p99 of 20.0 ms at 10,000 a second. Its closed loop is 19% of `booking`'s | Missed |
| | Twice the best peer with locks | 27,584 against Hazelcast's 26,664: 1.03 times. Valkey was not run | Missed |
| `booking`, open loop | Twice Hazelcast's 100,000, within 10 ms for 60 s | A p99 of 442 ms at 100,000 for 7 s, and 57 ms at best | Missed |
| One stripe on 8 cores, closed loop, enough nodes | 300,000 | 145,416, but the nodes used 11 of their 12 cores | Missed here; more nodes were not tried |
| A change's median at 140,000 a second | 2 ms | That rate was not run. The median of all requests is 5.6 ms at 100,000, and 2.9 ms at best | Not measured, and missed by that figure |

These targets were not run: shipped `hot`, `web`, 200 nodes that overload one lock, other trains' customers meanwhile, 200 connections with TLS, four stripes, and virtual threads. Nor was the release, 034860e4.
