# `shop` ahead of Hazelcast, and the rest level

11aad532 against 7fb22c338. Between them lie [locks that move anyway](../decisions/locks-that-move-anyway.md), [less to compile](../decisions/less-to-compile.md)
and [the cost of known grants](../decisions/cost-of-known-grants.md), among others. These runs do not tell the changes apart.

By medians, the closed loop of `shop` is 1.2 times as fast, and its p99 fell from 113 ms to 62. The other rates' ranges overlap.

## Method

One machine with 32 AMD EPYC cores ran `benchmarks/bench/compare` for the tables `closed`, `shop` and `hot` of [the short runs](earlier-benchmarks.md#short-runs).
The commits took turns, three times, with fresh seeds, and 7fb22c338 went first. Each peer ran right after 11aad532's run of its workload. Every audit passed, and no request threw.
[earlier-benchmarks.jsonl](earlier-benchmarks.jsonl) has the commands and seeds of 7fb22c338.

The host withheld the processors for 68 / 2 / 3 s in the rounds of 7fb22c338, and for **261** / 2 / 7 s in those of 11aad532 and the peers. That is not known for single runs.

## Figures

A row of OneHeap with no commit is of 11aad532.

| Run | Offered | Requests a second | p99, ms | Server CPU, µs | Node CPU, µs | Compiling |
| --- | --- | --- | --- | --- | --- | --- |
| `booking` at `7fb22c338` | 100,000 | 99,887 / 99,918 / 99,941 | 35.8 / 16.5 / 14.6 | 38 / 41 / 41 | 108 / 107 / 105 | 11% / 8% / 5% |
|  | closed loop | 149,039 / 161,705 / 167,548 | 12.9 / 11.0 / 10.6 | 27 / 26 / 24 | 71 / 67 / 63 | 7% / 6% / 5% |
| `booking` | 100,000 | 75,271 / 99,938 / 99,950 | 60,031.0 / 20.2 / 16.8 | 42 / 35 / 36 | 96 / 107 / 102 | 8% / 8% / 5% |
|  | closed loop | 83,336 / 162,739 / 178,016 | 19.8 / 12.2 / 10.0 | 35 / 25 / 21 | 89 / 65 / 57 | 6% / 7% / 3% |

| Run | Offered | Requests a second | p99, ms | Longest, ms | Server CPU, µs | Node CPU, µs | Compiling |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `shop` at `7fb22c338` | 10,000 | 9,996 | 8.3 / 9.1 / 9.5 | 88 / 121 / 139 | 340 / 359 / 352 | 464 / 465 / 406 | 11% / 10% / 8% |
|  | closed loop | 30,070 / 31,606 / 31,812 | 126.0 / 109.1 / 113.2 | 1,704 / 2,245 / 2,441 | 116 / 122 / 120 | 338 / 332 / 322 | 29% / 30% / 24% |
| `shop` | 10,000 | 9,996 / 9,997 / 9,995 | 12.0 / 6.5 / 9.7 | 123 / 71 / 98 | 312 / 293 / 306 | 479 / 368 / 480 | 10% / 7% / 9% |
|  | closed loop | 35,206 / 44,551 / 37,866 | 62.5 / 50.7 / 63.7 | 545 / 643 / 549 | 111 / 83 / 99 | 304 / 248 / 294 | 28% / 37% / 31% |
| `shop --peer hazelcast-locks-cached` | 10,000 | 9,991 / 9,989 / 9,989 | 23.8 / 17.7 / 36.4 | 109 / 81 / 98 | 502 / 496 / 493 | 556 / 533 / 547 | 12% |
|  | closed loop | 26,800 / 27,714 / 26,904 | 307.2 / 329.7 / 340.0 | 725 / 733 / 590 | 217 / 211 / 220 | 285 / 280 / 298 | 12% / 11% / 14% |

| Run | Threads | Requests a second | p99, ms | Server CPU, µs | Node CPU, µs |
| --- | --- | --- | --- | --- | --- |
| `hot --in-place 100` at `7fb22c338` | 25 | 7,131 / 8,242 / 10,870 | 58.9 / 52.7 / 39.7 | 500 / 453 / 235 | 372 / 328 / 205 |
|  | 1 | 1,349 / 1,829 / 1,904 | 16.0 / 11.7 / 10.8 | 1,895 / 1,140 / 1,087 | 1,215 / 860 / 890 |
| `hot --in-place 100` | 25 | 10,142 / 8,676 / 8,987 | 39.4 / 47.6 / 43.3 | 247 / 286 / 253 | 210 / 250 / 241 |
|  | 1 | 1,737 / 1,658 / 1,335 | 12.9 / 12.5 / 13.3 | 1,416 / 1,451 / 1,776 | 907 / 971 / 1,214 |
| `hot --peer valkey-locks-cached` | 25 | 6,876 / 6,250 / 5,859 | 173.1 / 179.2 / 189.4 | 846 / 916 / 974 | 886 / 1,038 / 1,196 |

## Worse runs

- **The first `booking` of 11aad532 fell behind**, and left 97,058 requests unserved. That was the round of the busy host, but no control shows that this was the cause.
- `booking`'s p99 at 100,000 a second was higher in both quiet rounds too, by 2 to 4 ms, though the servers took 12 to 15% less CPU.
- **`hot` with one thread a node was 9% and 30% slower in the quiet rounds.** The first round went the other way. The cause was not sought.
- `shop`'s p99 at 10,000 a second was higher in two rounds of three.
- A lock that must move served 1.4 times Valkey's rate, where [earlier runs](early-hand-offs-and-known-grants.md) on another machine, with 10 s more of warm-up, gave 2.0 or more.

## The headline

[The runs of 60 s](earlier-benchmarks.md#booking-for-a-minute-at-each-rate) had a machine of their own. They are of bf188757, whose product code is that of 11aad532.
In the quiet rounds the p99 at 75,000 a second was 11.6 and 9.5 ms, where [91740197](earlier-benchmarks.md#booking-for-60-s) had 7.5 and 5.5 on another machine. The release was not run at that rate.

## `web` and hot locks

A third machine of the same kind ran c3332782, whose product code is that of 11aad532. It took three rounds of these closed loops, in this order.
The host withheld the processors for 2.7 / 1.2 / 1.5 s. No request threw, and every audit passed but Spring Session's, which lost updates in each round.
[earlier-benchmarks.jsonl](earlier-benchmarks.jsonl) has the seeds, in the tables `single`, `web` and `shipped`.

| Run | Requests a second | p99, ms | Longest, ms | Server CPU, µs | Node CPU, µs | Compiling |
| --- | --- | --- | --- | --- | --- | --- |
| `hot --in-place 100 --threads 1 --seconds 8 --warm-up 25` | 1,500 / 1,470 / 1,283 | 15.2 / 14.1 / 14.3 | 31 / 26 / 22 | 1,789 / 869 / 883 | 1,160 / 1,305 / 1,563 | 10% / 11% / 12% |
| `web --sessions 40000 --threads 32 --seconds 8 --warm-up 45` | 16,368 / 14,925 / 12,019 | 59.4 / 65.3 / 85.5 | 319 / 307 / 311 | 144 / 153 / 187 | 756 / 821 / 1,025 | 104% / 103% / 104% |
| `web --peer spring-session-valkey --sessions 40000 --threads 32 --seconds 8 --warm-up 45` | 15,212 / 14,793 / 16,271 | 36.6 / 35.3 / 32.1 | 71 / 73 / 77 | 186 / 238 / 173 | 829 / 853 / 775 | 101% / 95% / 101% |
| `hot --threads 100 --seconds 4 --warm-up 16` | 126,020 / 139,544 / 124,108 | 13.9 / 13.1 / 13.6 | 25 / 32 / 22 | 27 / 23 / 27 | 40 / 37 / 40 | 7% / 6% / 7% |
| `hot --peer hazelcast-processors --threads 100 --seconds 4 --warm-up 16` | 83,079 / 96,227 / 102,520 | 30.7 / 30.6 / 33.5 | 47 / 77 / 41 | 48 / 44 / 41 | 68 / 62 / 56 | 12% / 15% / 12% |

- **`web` was no faster than Spring Session:** 1.08, 1.01 and 0.74 times its rate, at 1.6 to 2.7 times its p99. The nodes of both compiled all the time, so neither was warm.
  [33e57861](earlier-benchmarks.md#while-the-request-path-was-rebuilt) gave 1.3 times, on another machine, with the default number of sessions and 15 s more of warm-up. No control says which of these differences matters.
- Shipped `hot` served 1.3 times Hazelcast's rate by medians, at under half its p99. [91740197](earlier-benchmarks.md#a-shipped-hot-lock) gave 0.4 times, on another machine.
- **One thread a node showed no loss against 7fb22c338,** once the two took turns on a fourth machine, with the command above. But the rate followed the host, and the new code had no quiet round.

| Four rounds | Hand-offs a second | The host withheld, s |
|---|---|---|
| 7fb22c338 | 1,644 / 1,234 / 1,018 / 949 | 0.2 / 5.1 / 13.6 / 14.9 |
| 38ec7cd5 | 1,233 / 914 / 955 / 1,073 | 5.4 / 19.8 / 14.8 / 6.0 |
