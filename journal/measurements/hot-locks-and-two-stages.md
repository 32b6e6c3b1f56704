# After the work on hot locks and the active's two stages

b596d8ad against 0175f87e. Between them lie [the active's front and back](../decisions/front-and-back.md), [cheap turns](../decisions/cheap-turns.md),
[shipped bodies](../decisions/shipping-real-code.md) and [light values](../decisions/light-values.md), among others. These runs do not tell the changes apart.

By medians, the closed loop of `shop` is 1.86 times as fast, a lock that must move 1.35 times, and `booking` 1.16 times. Shipped `hot` shows no gain.
**Every target for a rate that was measured is missed, and one run of `holds` served only 549 a second.**

## Method

One machine with 32 AMD EPYC cores, 8 nodes and one stripe. The two commits took turns, three times, with fresh seeds.
Each command is `./oneheap bench ... --server-cpus 0-7 --node-cpus 8-19 --json`, in this order:

| Arguments | Run at |
|---|---|
| `booking --threads 64 --rate 100000,0 --seconds 7 --warm-up 30` | Both |
| `hot --in-place 100 --threads 25,1 --seconds 4 --warm-up 20` | Both |
| `hot --threads 100 --seconds 4 --warm-up 16` | Both |
| `shop --rate 10000,0 --seconds 6 --warm-up 20` | Both |
| The same `shop`, with `--peer hazelcast-locks-cached` | 0175f87e |
| The same `hot --threads 100`, with `--peer hazelcast-processors-cached` | 0175f87e |
| `holds --threads 50 --seconds 4 --warm-up 16`, in which no expiry falls due | b596d8ad |

Every audit passed, no request threw, and none went unserved. The processors waited 0.9 / 8.0 / 1.6 s for their host in the rounds of 0175f87e and the peers, and 0.6 / 0.7 / 0.7 s in those of b596d8ad.

**Valkey has no figures here.** Its command had `--in-place`, which a peer refuses. The right one is `hot --threads 25 --peer valkey-locks-cached`.

The phases are short and the nodes were still compiling, so these are not warm figures. A moving lock, for one, [doubles its rate by 40 s](../decisions/cheap-turns.md#the-floor).

## Figures

A cell shows the three rounds. CPU is for one request, and a pause is the median of the nodes' collections.

| Phase | Run | Requests a second | p50, ms | p99, ms | Node CPU, µs | Server CPU, µs | Pause, ms | Compiling, % |
|---|---|---|---|---|---|---|---|---|
| `booking`, 100,000 offered | 0175f87e | 99,882 / 99,945 / 99,941 | 3.9 / 2.6 / 3.6 | 40.2 / 17.9 / 46.1 | 106 / 103 / 102 | 29 / 26 / 28 | 32 / 29 / 37 | 12 / 12 / 12 |
| | b596d8ad | 99,925 / 99,946 / 99,829 | 3.2 / 3.2 / 3.1 | 31.1 / 35.1 / 27.9 | 107 / 106 / 106 | 34 / 34 / 34 | 29 / 29 / 44 | 12 / 14 / 12 |
| `booking`, closed | 0175f87e | 141,315 / 132,876 / 145,253 | 3.7 / 3.9 / 3.6 | 12.7 / 13.6 / 12.1 | 64 / 67 / 64 | 21 / 22 / 21 | 29 / 20 / 29 | 5 / 5 / 7 |
| | b596d8ad | 164,859 / 163,564 / 164,625 | 3.2 / 3.2 / 3.2 | 10.8 / 10.8 / 11.0 | 64 / 63 / 64 | 22 / 23 / 22 | 21 / 20 / 25 | 10 / 9 / 11 |
| `hot` in place, 25 threads | 0175f87e | 4,152 / 4,228 / 4,270 | 45.6 / 44.8 / 45.1 | 111.1 / 103.4 / 94.7 | 572 / 508 / 515 | 435 / 407 / 418 | None | 18 / 15 / 16 |
| | b596d8ad | 5,901 / 5,484 / 5,728 | 32.8 / 34.6 / 33.8 | 58.4 / 72.7 / 57.3 | 305 / 352 / 317 | 291 / 318 / 289 | None | 12 / 13 / 12 |
| `hot` in place, 1 thread | 0175f87e | 448 / 454 / 459 | 16.8 / 16.8 / 16.4 | 35.1 / 34.8 / 35.1 | 2,714 / 3,049 / 2,629 | 3,300 / 3,203 / 3,446 | None | 10 / 11 / 9 |
| | b596d8ad | 536 / 520 / 512 | 13.8 / 14.1 / 14.8 | 35.8 / 34.8 / 34.8 | 1,595 / 1,698 / 1,672 | 2,948 / 3,189 / 3,045 | None | 5 / 5 / 5 |
| `hot`, shipped | 0175f87e | 101,501 / 95,566 / 97,191 | 7.4 / 7.7 / 7.6 | 17.9 / 20.0 / 18.2 | 39 / 48 / 40 | 22 / 23 / 23 | 4 / 6 / 7 | 4 / 13 / 5 |
| | b596d8ad | 99,968 / 101,742 / 111,785 | 7.6 / 7.4 / 6.6 | 16.5 / 15.9 / 17.9 | 41 / 43 / 38 | 25 / 25 / 22 | 6 / 7 / 4 | 5 / 6 / 6 |
| | Hazelcast | 146,128 / 61,379 / 122,068 | 3.3 / 10.7 / 4.0 | 26.8 / 25.2 / 28.5 | 36 / 64 / 42 | 26 / 47 / 29 | 2 / none / none | 9 / 8 / 9 |
| `shop`, 10,000 offered | 0175f87e | 9,215 / 9,199 / 9,833 | 301.1 / 197.6 / 7.9 | 1,097.7 / 1,204.2 / 288.8 | 1,250 / 1,275 / 1,085 | 256 / 251 / 255 | 129 / 137 / 138 | 60 / 69 / 35 |
| | b596d8ad | 9,994 / 9,994 / 9,994 | 2.3 / 2.0 / 2.1 | 17.9 / 13.6 / 40.2 | 655 / 570 / 577 | 341 / 318 / 321 | 61 / 47 / 58 | 34 / 24 / 23 |
| | Hazelcast | 9,992 / 9,984 / 9,993 | 2.3 / 2.7 / 2.4 | 38.4 / 43.3 / 41.5 | 556 / 611 / 540 | 493 / 518 / 499 | 63 / 69 / 66 | 13 / 18 / 13 |
| `shop`, closed | 0175f87e | 11,082 / 10,761 / 12,012 | 8.8 / 8.4 / 7.7 | 493.6 / 501.8 / 454.7 | 991 / 1,043 / 912 | 234 / 234 / 209 | 146 / 148 / 144 | 27 / 28 / 25 |
| | b596d8ad | 19,695 / 23,784 / 20,647 | 2.4 / 2.5 / 2.5 | 221.2 / 186.4 / 177.2 | 408 / 393 / 409 | 160 / 134 / 160 | 53 / 62 / 112 | 34 / 37 / 30 |
| | Hazelcast | 26,888 / 24,204 / 26,386 | 3.6 / 4.0 / 3.6 | 350.2 / 405.5 / 294.9 | 305 / 326 / 308 | 219 / 243 / 224 | 78 / 86 / 84 | 18 / 16 / 20 |
| `holds` | b596d8ad | 6,044 / 5,355 / **549** | 29.3 / 66.0 / 419.8 | 757.8 / 142.3 / 2,736.1 | 570 / 657 / 7,868 | 194 / 192 / 1,048 | 13 / 10 / 16 | 18 / 19 / 41 |

| Hand-offs a second | 0175f87e | b596d8ad |
|---|---|---|
| `hot` in place, 25 threads | 172 / 176 / 176 | 240 / 223 / 232 |
| `hot` in place, 1 thread | 450 / 455 / 461 | 538 / 522 / 513 |
| `shop`, 10,000 offered | 7,155 / 7,028 / 7,593 | 3,654 / 3,642 / 3,707 |
| `holds` | | 1 / 0 / 8 |

- **`holds` is far below [its earlier 12,706 / 12,398 / 7,336](../decisions/shipping-real-code.md#measured).** Those runs were of 74a69f5f, and their nodes had 24 cores, not 12.
  No run tells whether the cores or a later commit made the difference. The cause of the 549 is unknown too. Its lock changed hands more and its nodes compiled more, which fits holders that had not compiled the body.
- **At 100,000 `booking` requests a second, the servers use a fifth more CPU,** 34 µs against 28. The ranges of p99 overlap, so no gain shows at that load.
- The ranges of shipped `hot`'s rate overlap. Hazelcast's worst run of it was in the round that waited longest for the host.

## Targets

Figures are the medians of b596d8ad.

| What | Target | Measured | Verdict |
|---|---|---|---|
| `hot --in-place 100`, 25 threads | 20,000 a second | 5,728 | Missed |
| | Twice Valkey's locks | Valkey was not run. [On another machine](earlier-benchmarks.md#hot-without-shipping) it served about 6,500 | Not measured, and missed by that figure |
| | A p99 under 50 ms | 58 ms | Missed |
| | Each node gets half its share | At least 0.99 | Met |
| The same with one thread on each | 1,800 hand-offs a second | 522 | Missed |
| `hot`, shipped | Twice Hazelcast's entry processors | 101,742 against 122,068: 0.83 times | Missed |
| The recipe for holds, one train | 10,000 a second | 5,355 | Missed |
| `shop` | 60% of `booking`'s rate within 10 ms | A p99 of 17.9 ms at 10,000 a second. Its closed loop is 13% of `booking`'s | Missed |
| | Twice the best peer with locks | 20,647 against Hazelcast's 26,386: 0.78 times | Missed |
| `booking`, open loop | Twice Hazelcast's 100,000, within 10 ms for 60 s | A p99 of 31 ms at 100,000, for 7 s | Missed |
| One stripe on 8 cores, closed loop, enough nodes | 300,000 | 164,625, but the nodes used 10.5 of their 12 cores | Missed here; more nodes were not tried |
| A change's median at 140,000 a second | 2 ms | That rate was not run. The median of all requests is 3.2 ms at 100,000 | Not measured, and missed by that figure |

These targets were not run: 200 nodes that overload one lock, other trains' customers meanwhile, 200 connections with TLS, four stripes, `web`, and virtual threads. Nor was the release, 034860e4.
