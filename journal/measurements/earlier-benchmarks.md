# The benchmarks at earlier commits

[benchmarks.md](../../docs/reference/benchmarks.md) has the method and the present figures. These are the ones that it held before, newest first.

Unless a section says otherwise, a figure is from one 32-core virtual machine with JDK 17. The three
servers share one disk and 8 cores, and 8 nodes have 12. Machines differ a lot, so compare only within
a table. Each cell shows every run. OneHeap forces every change to disk, and no peer does.

[earlier-benchmarks.jsonl](earlier-benchmarks.jsonl) has every phase of "booking at a steady load" and "Closed loops at older commits".
`benchmarks/bench/compare` at commit `866365bb` lists its columns and each run's command.

## 11aad532 on one machine

On AMD EPYCs with 128 GiB. A table's runs took turns for three rounds, with fresh seeds. Only Spring Session failed audits, and no request threw. One left unserved counts as 60 s.
Bytes and CPU are for one request. [earlier-benchmarks.jsonl](earlier-benchmarks.jsonl) has each run's command and seed, under the commits `11aad532` and `034860e4`.

### booking for a minute at each rate

An open loop of 60 s at each rate, with 64 threads a node. OneHeap warmed up for 44 s, and Hazelcast for 25.
`034860e4` was the last release.

| Run | Offered | Requests a second | p50, ms | p99, ms | p99.9, ms | Bytes | Server CPU, µs | Node CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `booking` | 75,000 | 74,982 / 74,996 / 74,995 | 7.5 / 2.2 / 2.3 | 933.9 / 11.6 / 9.5 | 1,147 / 27 / 23 | 1,297 / 1,296 / 1,300 | 44 / 46 / 47 | 129 / 122 / 123 |
|  | 100,000 | 99,990 / 99,993 / 99,993 | 57.1 / 2.6 / 2.8 | 2,023.4 / 13.2 / 13.4 | 2,130 / 22 / 23 | 1,278 / 1,281 / 1,281 | 37 / 36 / 35 | 102 / 101 / 103 |
| `booking` at `034860e4` | 100,000 | 89,579 / 99,991 / 99,986 | 3,227.7 / 3.6 / 3.4 | 60,031.0 / 19.6 / 25.9 | 60,031 / 39 / 54 | 1,282 / 1,281 / 1,279 | 32 / 29 / 29 | 91 / 104 / 102 |
| `booking --peer hazelcast-processors-cached` | 100,000 | 99,994 / 99,994 / 99,993 | 1.6 / 1.2 / 1.1 | 12.2 / 10.6 / 7.1 | 80 / 73 / 64 | 1,415 / 1,420 / 1,422 | 57 / 59 / 59 | 98 / 95 / 95 |

![Each run's p99 against offered load](latency-against-load-11aad532.svg)

- **By the median p99, no product was within 10 ms.** At 100,000 a second OneHeap's is 13.4 ms, Hazelcast's 10.6 and the release's 25.9.
- The servers take a quarter more CPU than the release's. The release skipped the minute at 75,000, so it was less warm.
- **In the first round the host was busy, and OneHeap suffered far more than Hazelcast.** The release left 531,686 requests unserved.
  The processors waited 133 / 9 / 0 s for their host in the release's runs, and 175 / 6 / 1 s in the other two together.

### Short runs

These three tables shared a machine, whose processors waited 261 / 2 / 7 s for their host. The nodes were still compiling, most of all in `shop`'s closed loop.
[Another page](shop-ahead-of-hazelcast.md) compares them with an earlier commit.

`booking`, with 64 threads a node, for 7 s after 40 s of warm-up:

| Run | Offered | Requests a second | p50, ms | p99, ms | Server CPU, µs | Node CPU, µs |
| --- | --- | --- | --- | --- | --- | --- |
| `booking` | 100,000 | 75,271 / 99,938 / 99,950 | 1,343.5 / 3.0 / 2.6 | 60,031.0 / 20.2 / 16.8 | 42 / 35 / 36 | 96 / 107 / 102 |
|  | closed loop | 83,336 / 162,739 / 178,016 | 6.2 / 3.1 / 3.0 | 19.8 / 12.2 / 10.0 | 35 / 25 / 21 | 89 / 65 / 57 |

`shop`, with 32 threads a node, for 6 s after 36 s:

| Run | Offered | Requests a second | p50, ms | p99, ms | Server CPU, µs | Node CPU, µs |
| --- | --- | --- | --- | --- | --- | --- |
| `shop` | 10,000 | 9,996 / 9,997 / 9,995 | 1.9 / 1.4 / 2.0 | 12.0 / 6.5 / 9.7 | 312 / 293 / 306 | 479 / 368 / 480 |
|  | closed loop | 35,206 / 44,551 / 37,866 | 4.5 / 3.2 / 3.9 | 62.5 / 50.7 / 63.7 | 111 / 83 / 99 | 304 / 248 / 294 |
| `shop --peer hazelcast-locks-cached` | 10,000 | 9,991 / 9,989 / 9,989 | 2.6 / 2.2 / 2.4 | 23.8 / 17.7 / 36.4 | 502 / 496 / 493 | 556 / 533 / 547 |
|  | closed loop | 26,800 / 27,714 / 26,904 | 3.7 / 3.5 / 3.7 | 307.2 / 329.7 / 340.0 | 217 / 211 / 220 | 285 / 280 / 298 |

One hot lock that must move, in closed loops of 4 s after 20 s:

| Run | Threads | Requests a second | Hand-offs a second | p99, ms |
| --- | --- | --- | --- | --- |
| `hot --in-place 100` | 25 | 10,142 / 8,676 / 8,987 | 410 / 353 / 364 | 39.4 / 47.6 / 43.3 |
|  | 1 | 1,737 / 1,658 / 1,335 | 1,739 / 1,660 / 1,337 | 12.9 / 12.5 / 13.3 |
| `hot --peer valkey-locks-cached` | 25 | 6,876 / 6,250 / 5,859 | 0 | 173.1 / 179.2 / 189.4 |

### Targets at 11aad532

| What | Target | Median | Verdict |
|---|---|---|---|
| `booking` within a p99 of 10 ms | Twice Hazelcast | 11.6 ms at 75,000 a second; Hazelcast 10.6 ms at 100,000 | Missed |
| One stripe, in a closed loop | 300,000 a second | 162,739; more than 8 nodes were not run | Missed |
| The same with 200 connections and TLS | 250,000 | | Not run |
| A change's median at 140,000 a second | 2 ms | 2.8 ms for all requests at 100,000 | Not run; missed by that figure |
| `shop` within 10 ms | 60% of `booking`'s rate | 9.7 ms at 10,000 a second, the only rate run. Its closed loop is 23% of `booking`'s | Not shown; missed in a closed loop |
| `shop` | Twice the best peer with locks | 1.4 times Hazelcast; Valkey was not run | Missed |
| `web` | Twice the best peer, at a lower p99 | [14,925, p99 65 ms](shop-ahead-of-hazelcast.md#web-and-hot-locks); Spring Session on Valkey 15,212, 35 ms | Missed |
| A lock that must move | 20,000 a second, and twice Valkey | 8,987, and 1.4 times | Missed |
| Its p99 | Under 50 ms | 43 ms | Met |
| The same with one thread a node | 1,800 hand-offs a second | 1,660; [elsewhere](shop-ahead-of-hazelcast.md#web-and-hot-locks) 1,471 | Missed |
| `hot`, shipped | Twice Hazelcast | [126,020](shop-ahead-of-hazelcast.md#web-and-hot-locks), 1.3 times | Missed |
| `holds` | 10,000 a second | [At `225d71cc`](early-hand-offs-and-known-grants.md), 13,413 while no expiry falls due | Not run; met then |
| Four stripes on the same cores | 80% of one stripe's rate | [At `91740197`](#against-the-baseline-and-on-four-stripes), 59% | Not run; missed then |
| Virtual threads on JDK 25 | The rate of platform threads | | Not run |
| `roaming` | Twice the best peer with locks | | Not run; [missed earlier](#roaming) |
| `spill` | Within 5 points of the best fixed choice, and inside its cap | | Not run; [missed earlier](#spill) |
| Woven code on unshared objects | Within 5% | | Not run |

## 91740197 on one machine

On AMD EPYCs. A table's runs took turns for three rounds, with fresh seeds. Every audit passed, and no request threw.
Their lines in [earlier-benchmarks.jsonl](earlier-benchmarks.jsonl) name a table and a commit, and have the columns of today's `compare`.

### booking for 60 s

The table `load`: an open loop of 60 s at each rate, with 64 threads a node. OneHeap warmed up for 48 s, and Hazelcast for 25.

| Run | Offered | Requests a second | p50, ms | p99, ms | p99.9, ms | Longest, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `booking --peer hazelcast-processors-cached` | 100,000 | 99,993 / 99,994 / 99,994 | 2.1 / 1.2 / 1.1 | 21.4 / 6.3 / 5.7 | 95 / 90 / 57 | 206 / 143 / 117 |
|  | 125,000 | 124,993 / 124,993 / 124,994 | 1.9 / 1.4 / 1.2 | 57.1 / 40.5 / 8.8 | 124 / 122 / 76 | 162 / 198 / 137 |
| `booking` | 75,000 | 73,127 / 74,995 / 74,996 | 516.1 / 2.2 / 2.0 | 2,900.0 / 7.5 / 5.5 | 60,031 / 20 / 12 | 60,031 / 56 / 50 |
|  | 100,000 | 60,829 / 99,995 / 99,993 | 22,675.5 / 2.8 / 2.8 | 60,031.0 / 12.4 / 11.5 | 60,031 / 21 / 23 | 60,031 / 82 / 68 |

| Run | Offered | Acquisitions a second | Hand-offs a second | Bytes | Server CPU, µs | Node CPU, µs |
| --- | --- | --- | --- | --- | --- | --- |
| `booking --peer hazelcast-processors-cached` | 100,000 | 109,981 / 109,987 / 109,999 | 0 | 1,404 / 1,417 / 1,425 | 53 / 59 / 59 | 95 / 98 / 94 |
|  | 125,000 | 137,493 / 137,473 / 137,519 | 0 | 1,381 / 1,386 / 1,393 | 47 / 48 / 48 | 80 / 80 / 77 |
| `booking` | 75,000 | 80,450 / 82,514 / 82,487 | 14,998 / 15,300 / 15,308 | 1,279 / 1,293 / 1,280 | 42 / 36 / 34 | 110 / 117 / 106 |
|  | 100,000 | 66,910 / 109,998 / 109,984 | 12,353 / 20,230 / 20,170 | 1,282 / 1,281 / 1,276 | 47 / 27 / 27 | 113 / 99 / 101 |

![Each run's p99 against offered load](latency-against-load-91740197.svg)

- **By the median p99, OneHeap holds 75,000 requests a second within 10 ms, and Hazelcast 100,000.** The target, twice Hazelcast's rate, is missed.
- At 100,000 a second, OneHeap's median p99 is 12.4 ms against 6.3, and its p99.9 is 23 ms against 90.
- **OneHeap's first run fell behind at both rates**, and left 29,126 and 2,239,517 requests unserved. Each counts as 60 s. The cause is unknown.
  Its nodes' median pause was 67 to 81 ms, against 11 to 15 in its other runs, and it spent 90 s longer outside its phases.
- The machine's processors waited 146 / 2 / 1 s for their host in Hazelcast's runs, and 13 / 1 / 1 s in OneHeap's.

### Against the baseline, and on four stripes

The table `baseline`: a closed loop of 8 s after 30 s of warm-up, with 64 threads a node. `982d81d6` is the first whole version, before any tuning.

| Run | Requests a second | p99, ms | Bytes | Server CPU, µs | Node CPU, µs | Catch-ups |
| --- | --- | --- | --- | --- | --- | --- |
| `booking --plain` at `982d81d6` | 48,545 / 76,771 / 80,224 | 146.4 / 78.3 / 81.9 | 1,284 / 1,294 / 1,290 | 55 / 51 / 49 | 161 / 131 / 126 | 0.000 |
| `booking` | 118,192 / 152,672 / 142,582 | 15.6 / 11.1 / 12.0 | 1,294 / 1,285 / 1,282 | 27 / 20 / 21 | 78 / 61 / 69 | 0.000 |
| `booking --stripes 4` | 77,970 / 84,336 / 84,280 | 32.4 / 33.0 / 27.8 | 1,441 / 1,441 / 1,445 | 93 / 87 / 87 | 116 / 105 / 114 | 0.003 / 0.007 / 0.003 |

- The median rate is 1.9 times the baseline's. Each commit ran its own harness, whose part of that gain was not measured.
- The processors waited 297 / 0 / 0 s for their host in the baseline's runs, and 15 / 0 / 1 s in the other two together.

### Against the last release

The tables `release` and `hot` shared a machine. **Its host was busy, so they are rough.** The processors waited 23 / 321 / 0 s
in the runs of release `6a3c0785`, and 71 / 860 / 70 s in the others together. Here each phase is 8 s, after 30 s of warm-up, with 64 threads a node.

| Run | Offered | Requests a second | p99, ms | Server CPU, µs | Node CPU, µs | Compiling |
| --- | --- | --- | --- | --- | --- | --- |
| `booking` at `6a3c0785` | 50,000 | 40,458 / 21,647 / 49,969 | 60,031.0 / 60,031.0 / 167.9 | 72 / 61 / 58 | 292 / 371 / 214 | 45% / 19% / 20% |
|  | closed loop | 46,958 / 21,886 / 90,274 | 68.1 / 77.3 / 31.9 | 60 / 58 / 31 | 258 / 347 / 126 | 56% / 18% / 12% |
| `booking` | 50,000 | 49,972 / 26,250 / 49,979 | 10.4 / 60,031.0 / 7.9 | 51 / 58 / 47 | 161 / 178 / 143 | 7% / 13% / 6% |
|  | closed loop | 106,586 / 24,041 / 136,272 | 16.1 / 72.2 / 13.6 | 28 / 65 / 22 | 88 / 181 / 72 | 11% / 13% / 11% |

The closed loop served 2.3 / 1.1 / 1.5 times the release's rate. The release's nodes were further from warm, which flatters that.

### A shipped hot lock

The table `hot`: closed loops of 4 s. Those of 100 threads began after 16 s of load, and those of 50 after 12 s.

| Run | Threads | Requests a second | p99, ms | Bytes | Node CPU, µs |
| --- | --- | --- | --- | --- | --- |
| `hot` at `6a3c0785` | 50 | 47,406 / 6,850 / 85,374 | 22.5 / 626.7 / 12.9 | 319 / 322 / 320 | 105 / 728 / 46 |
|  | 100 | 63,552 / 23,880 / 108,532 | 25.6 / 80.4 / 13.6 | 316 / 315 / 319 | 70 / 215 / 42 |
| `hot` | 50 | 48,495 / 18,406 / 35,463 | 24.2 / 47.6 / 27.4 | 331 / 330 / 332 | 90 / 128 / 104 |
|  | 100 | 70,412 / 28,458 / 44,475 | 29.8 / 64.0 / 49.7 | 331 / 329 / 331 | 64 / 96 / 93 |
| `hot --logging 100` | 100 | 41,392 / 24,210 / 62,623 | 96.2 / 123.4 / 38.1 | 946 / 954 / 949 | 116 / 182 / 83 |
| `hot --in-place 1` | 100 | 41,588 / 38,720 / 50,162 | 43.5 / 51.7 / 31.9 | 333 / 334 / 333 | 114 / 127 / 68 |
| `hot --peer hazelcast-processors` | 50 | 59,372 / 102,872 / 121,181 | 11.2 / 13.6 / 21.0 | 557 / 525 / 505 | 92 / 55 / 55 |
|  | 100 | 102,156 / 109,591 / 62,679 | 32.4 / 25.6 / 33.3 | 504 / 516 / 565 | 58 / 44 / 72 |

No gain over the release shows: plain `hot`'s medians are lower, and the ranges overlap. No run of either product had a p99 within 10 ms.

### Targets

| What | Target | Median | Verdict |
|---|---|---|---|
| `booking` within a p99 of 10 ms | Twice Hazelcast | 75,000 a second against 100,000, in steps of 25,000 | Missed |
| Bytes for a `booking` request | 700 | 1,280 | Missed |
| Four stripes on the same cores | 75% of one stripe's rate | 59% in a closed loop | Missed |
| Their catch-ups for a request | Under 0.1 | 0.003 | Met |
| Plain `hot` | Twice Hazelcast, within 10 ms | 44,475 against 102,156 with 100 threads, at any p99 | Missed |
| `hot` when every section logs | Half the plain rate, from 150 nodes | 93% on 8 nodes; rounds gave 59 to 141% | See [many machines](#91740197-on-many-machines) |
| `hot` when 1% run in place | 80% of the plain rate | 94% on 8 nodes; rounds gave 59 to 136% | Too noisy to tell |
| `booking` on JDK 25 with virtual threads | Twice Hazelcast | | Not run |
| `day` with 1 million sessions on 32 cores | 150,000 acquisitions a second | | Not run |
| `roaming` | Twice the best peer with locks | | Not run; missed at an earlier commit |
| `web` | Twice the best peer | | Not run; missed at an earlier commit |
| `spill` | Within 5 points of the best fixed choice, and inside its cap | | Not run; missed at an earlier commit |
| `booking` that overflows the cache | No slower than `roaming` | | Not run |
| A cold node | Half its full rate within 10 s | | Not run |
| Woven code on unshared objects | Within 5% | | Not run |

## While the request path was rebuilt

Three alternating runs each, on a 32-core AMD EPYC virtual machine, with `--server-cpus=0-7 --node-cpus=8-19`. Every audit passed but Spring Session's, which takes no lock and lost updates.
A star marks a run whose processors waited over 20 s for their host. The figures below are older, except for those of `91740197`.

| `./oneheap bench` | Commit | Requests a second | p99 in ms | Node CPU, µs |
|---|---|---|---|---|
| `booking --threads 64 --seconds 60 --warm-up 55 --rate 80000` | `a149da52` | 80,000 | 10.2 / 10.1 / 10.9 | 115 / 116 / 117 |
| The same with `--peer hazelcast-processors-cached --warm-up 25 --rate 100000` | `6a3c0785` | 100,000 | 7.9 / 4.7 / 5.6 | 99 / 92 / 96 |
| `booking --threads 64 --seconds 8 --warm-up 36`, a closed loop | About `46629100` | 142,610 / 151,339 / 142,254 | 13 / 11 / 13 | 70 / 62 / 68 |
| `booking --threads 64 --seconds 6 --warm-up 40 --stripes 4`, whose twelve servers fill the eight cores | `1a8b32ab` | 77,599 / 63,725 / 82,067 | 34 / 36 / 30 | 116 / 138 / 112 |
| `hot --seconds 5 --warm-up 12` | `b1bc0908` | 40,650* / 31,533* / 16,613* | 17 / 24 / 45 | 94 / 193 / 238 |
| | `6a3c0785` | 40,835 / 35,308 / 37,440* | 15 / 18 / 19 | 68 / 84 / 82 |
| The same with `--logging 100` | `b1bc0908` | 44,464* / 30,500* / 19,405* | 12 / 19 / 38 | 96 / 139 / 226 |
| The same with `--in-place 1` | `b1bc0908` | 12,927* / 15,969* / 12,564* | 45 / 38 / 54 | 348 / 259 / 368 |
| `web --threads 32 --seconds 6 --warm-up 60` | `33e57861` | 22,305 / 23,772 / 19,753 | 50 / 51 / 55 | 548 / 516 / 635 |
| The same with `--peer spring-session-valkey` | `3fb9832d` | 16,638 / 21,264 / 16,925 | 36 / 27 / 34 | 769 / 600 / 753 |

At 80,000 a second a request sends 1,290 bytes and takes 39 µs on the servers, and a node's young pause takes 13 ms. `hot` is slower than at `6a3c0785`.
In both `web` rows the nodes were still compiling all the time. [The journal](../decisions/rebuilding-the-request-path.md) has each step.

## booking at a steady load

Commit `b33b1b60`, on an AMD EPYC, with 96 threads a node and 100,000 sessions. After 35 s of warm-up come
6 s at each rate in an open loop, and 6 s of closed loop. The products took turns: three runs each, and two
of 2 stripes. Every audit passed, and no request threw.

| p99 in ms at | 50,000/s | 75,000/s | 100,000/s | served in a closed loop |
| --- | --- | --- | --- | --- |
| OneHeap, plain | 17.0 / 16.5 / 12.5 | 47.4 / 35.8 / 40.7 | 261.1 / 189.4 / 64.8 | 98,649 / 143,063 / 121,477 |
| hazelcast-processors-cached | 2.5 / 2.3 / 3.1 | 5.0 / 4.8 / 4.2 | 8.8 / 38.9 / 5.1 | 227,757 / 229,720 / 228,906 |
| OneHeap, plain, 2 stripes | 75.3 / 21.2 | 157.7 / 64.5 | 430.1 / 71.7 | 89,406 / 124,292 |

![The median p99 against offered load](latency-against-load.svg)

- **Hazelcast is ahead at every rate, and OneHeap's p99 was never within 10 ms.** Lower rates were not run.
  In the closed loop Hazelcast served 1.9 times as many, by medians.
- Every run served over 99% of what was offered, except the first of 2 stripes at 100,000 a second, which served 97%.
- At 50,000 a second a request took 59 µs of CPU on the servers and 174 on the nodes, and sent 1,377 bytes,
  by medians. Hazelcast took 107 and 135 µs, and sent 1,479.
- A second stripe on the same cores and disk shows no gain, and nearly doubles the servers' CPU for a request.
  Stripes pay [on more machines](#on-many-machines).
- **Release `54028c1` takes less of the nodes' CPU**: 135 µs at 50,000 a second, in turn with these runs. Its closed loop served
  153,068 / 131,881 / 158,607. Its p99 was higher at 75,000 a second, and the ranges overlap at the other two rates.
  [The journal](../decisions/compiling-and-survivors.md#against-the-release) has the comparison.
- The machine's processors waited 87 s for their host in the first round, and about 2 s in each of the others.

## One hot lock

Three alternating runs of `bench hot --threads 400 --seconds 4 --warm-up 12`, a closed loop in which the nodes
were still compiling. They are from just before commit `885d8318`, which stopped moving a lock away from a
holder that is only busy. Each plain run had a dip that fits such a move.

| | requests/s | p99, ms | bytes in frames |
|---|---|---|---|
| Plain, [shipped](../../client/agent/src/main/java/io/oneheap/agent/shipping/package-info.java) | 156,000 / 150,000 / 84,000 | 42 / 56 / 152 | 333 to 338 |
| `@Delegated` | 122,000 / 184,000 / 176,000 | 52 / 39 / 39 | 223 |

## On many machines

200 nodes of 16 threads on 25 machines. All machines have 8 cores, of differing processors, and their packets pass through
a tunnel on those cores. An idle round trip takes about 2 ms, and it slows under load, so **no run below has a p99 within 10 ms**.
Each figure is from one run of plain code on the same machines, and every audit passed.

`booking` with 200,000 sessions and no TLS, 8 s at each rate. One stripe had 3 machines, at commit `bcefc186`. Eight shared 8, at about `8bfdba78`.

| p99 in ms at | 10,000/s | 20,000/s | 40,000/s | 80,000/s | 120,000/s | served in a closed loop |
|---|---|---|---|---|---|---|
| 1 stripe | 13 | 27 | 51 | falls behind | | 78,825 |
| 8 stripes | 13 | 16 | 26 | 51 | 118 | 146,175 |

The machines drift: on another set, one stripe served from 73,000 to 120,000 within ten minutes. Here eight stripes carry twice the load of one at the same p99. At 80,000 a second, one of the eight machines was cut off
and lost power. No call threw, and the slowest took 1.4 s. Half a minute later some took 2.8 s, for no known reason.

`hot` on one stripe, at `e19447d9`, had a p99 of 20 ms at 25,000 a second and 36 ms at 50,000, and served 138,952 in a closed loop.

With 5% packet loss on the active at 20,000 bookings a second, a mirror took over after 6 s. While the loss lasted, p99 was then
about twice its usual 24 ms.

### At a railway's size

`day` with 3 million sessions, which are 42 million objects in 33 GiB. 16 stripes on 16 machines, with TLS, at about `8bfdba78`, and 20 s at each rate.

| offered a second | served | lock acquisitions a second | p50, ms | p99, ms |
|---|---|---|---|---|
| 25,000 | 24,991 | 27,421 | 7.6 | 41 |
| 50,000 | 49,971 | 54,857 | 12 | 62 |
| 80,000 | 79,942 | 87,759 | 12 | 71 |
| 100,000 | 98,376 | 107,993 | 110 | 2,228 |
| 136,000 | 116,559 | 127,923 | 1,720 | falls behind |
| closed loop | 121,602 | 133,536 | 19 | 130 |

- Loading took about 4 minutes. A server held 2.1 GiB of objects in 3.5 GiB of memory and 2.4 GiB of disk.
- Every stripe changed its active at least twice, though no fault was injected. Some of that fell in the runs at 100,000 and 136,000.
- [The journal](../decisions/stripes.md#on-real-machines) has more.

## Stalls

One run each of plain `booking` at 70,000 requests a second, with 96 threads a node and 56 s of warm-up,
as recorded in commit `6bb43555`. Before the fault, p99 was 12 to 14 ms. A stall counts from when a request
was due, so it includes working off the backlog.

| fault | longest stall |
|---|---|
| `kill-active` | 1.06 s, and the backlog outlasted the run |
| `freeze-active` | 1.31 s |

- Near capacity, stalls are longer. At the older commit `2fe0ab3` and 136,000 requests a second, those two took
  3.9 s and 1.9 s, `kill-mirror` 0.33 s and `kill-node` 3.5 s. The first of those runs was already 1.4 s behind.
- A lost node blocks only callers that want its locks. But a tenth of the requests go to other nodes'
  sessions, so within a second that is every thread.
- [failing-over-at-speed.md](../decisions/failing-over-at-speed.md) and [operations.md](../decisions/operations.md)
  have more runs, a mirror's catch-up and switchovers.

## Closed loops at older commits

These predate shipping,
the check on lost updates and the cache's present rules. `booking` and `hot` are from commit `02ffdf5`, on an
AMD EPYC, and the rest from `2fe0ab3`, on another machine. Every audit passed.

A run tries three numbers of threads, and its figure is the best rate with a p99 within 10 ms, or else the
lowest p99. Bytes are the loopback count for a request, with headers. Bytes and CPU are medians. Peers that
a table leaves out were not run.

### booking

8 nodes and 100,000 sessions, closed loop. Three runs each, in turn.

|  | requests/s | p99, ms | threads | peak at any p99 | bytes | server + node CPU, µs |
| --- | --- | --- | --- | --- | --- | --- |
| OneHeap, @Delegated | 104,449 / 109,048 / 151,290 | 8.6 / 8.3 / 9.5 | 32 / 32 / 48 | 178,017 | 1,134 | 25 + 66 |
| OneHeap, plain | 97,410 / 94,907 / 93,870 | 9.3 / 9.8 / 9.6 | 24 / 24 / 24 | 150,754 | 1,137 | 29 + 65 |
| hazelcast-processors-cached | 190,615 / 203,881 / 209,017 | 8.3 / 7.8 / 9.4 | 64 / 64 / 80 | 231,011 | 1,380 | 31 + 47 |
| valkey-locks-cached | 49,720 / 65,836 / 44,806 | 6.3 / 10.0 / 7.3 | 12 / 20 / 12 | 65,836 | 2,262 | 135 + 112 |

Hazelcast with entry processors was ahead: its median was 1.9 times that of `@Delegated`, and 2.1 times
that of plain `synchronized`. Against Valkey with locks, those two were 2.2 and 1.9 times as fast.

### roaming

One run each. Valkey is ahead, and OneHeap's p99 was above 10 ms at every number of threads tried.
On the first machine OneHeap served only 33,219 requests/s with a p99 of 24.4 ms, and 47,868 at its
peak. Valkey was not run there.

|  | requests/s | p99, ms | threads | peak at any p99 | bytes | server + node CPU, µs |
| --- | --- | --- | --- | --- | --- | --- |
| OneHeap, @Delegated | 61,460 | 17.0 | 32 | 67,857 | 9,263 | 39 + 117 |
| valkey-locks-cached | 72,305 | 6.1 | 12 | 72,305 | 8,723 | 87 + 84 |

### day

One run.

|  | requests/s | p99, ms | threads | peak at any p99 | bytes | server + node CPU, µs |
| --- | --- | --- | --- | --- | --- | --- |
| OneHeap, @Delegated | 145,583 | 9.7 | 48 | 162,361 | 1,491 | 20 + 57 |

### hot, without shipping

8 nodes with 25 threads each, closed loop, at any p99. Peers with locks also try 4 threads and 1.
Three runs of OneHeap, and two of each peer. Here and in the plot, "plain" is a lock that moves between
nodes, which now happens only for a section that cannot be shipped.

|  | requests/s | p99, ms | threads | peak at any p99 | bytes | server + node CPU, µs |
| --- | --- | --- | --- | --- | --- | --- |
| OneHeap, @Delegated | 107,435 / 99,367 / 87,552 | 4.4 / 4.8 / 6.0 | 25 / 25 / 25 | 107,435 | 145 | 23 + 33 |
| OneHeap, plain | 21,217 / 8,636 / 12,444 | 22.7 / 38.7 / 29.2 | 25 / 25 / 25 | 21,217 | 264 | 82 + 211 |
| valkey-locks | 6,529 / 6,563 | 42.5 / 40.2 | 4 / 4 | 6,563 | 4,687 | 572 + 361 |
| valkey-scripts | 64,029 / 61,626 | 6.0 / 6.0 | 25 / 25 | 64,029 | 507 | 99 + 59 |

By medians, `@Delegated` is 1.6 times as fast as Valkey's scripts. Plain `synchronized` is 1.9 times as
fast as Valkey's locks, but varies widely, and the scripts are 5 times as fast as it. Hazelcast's
processors may well be ahead of all: [on another machine](../decisions/benchmark-method.md) they served
129,000 and 166,000.

![The hot lock's rate against the number of nodes](hot-lock-against-nodes.svg)

One run each at 8, 50 and 200 nodes, with 8 threads a node. From 50 nodes on, the nodes use only the
quick compiler.

| 200 nodes |  | requests/s | p99, ms | smallest share |
| --- | --- | --- | --- | --- |
| OneHeap, @Delegated | closed loop | 47,993 | 52 | 0.97 |
| OneHeap, @Delegated | 2,000/s offered | 1,999 | 7 | 1.00 |
| OneHeap, plain | closed loop | 2,367 | 1335 | 0.85 |
| OneHeap, plain | 2,000/s offered | 1,871 | 594 | 1.00 |

### fanout

One run, closed loop, with 8 nodes; 200 were not run. A change is timed from when it was due. The frozen
reader did not slow the notice's writer, but it also holds sessions' locks, and bookings fell by 42%.

| nodes | changes offered | requests/s | against none | changes/s | slowest change, ms | staleness p99, ms | at most, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 100/s | 145,130 | 0.99 | 100 | 119 | 88 | 141 |
| 8 | 10,000/s | 134,187 | 0.92 | 10,000 | 145 | 35 | 90 |
| 8 | none | 146,244 | 1.00 |  |  |  |  |
| 8 | 10,000/s, one reader frozen | 78,135 | 0.53 | 10,000 | 138 | 42 | 123 |

### spill

One run. The cache kept to its cap by its own estimate, but the live heap grew by up to 20% more.

|  | p99, ms | hit rate | best fixed choice | cache against its cap | live heap's growth against the cap |
| --- | --- | --- | --- | --- | --- |
| before the scan | 0.3 | 68.0% | 74.3% | 100.0% | 107.7% |
| scan | 0.3 | 64.7% | 74.3% | 100.0% | 119.6% |
| after the scan | 0.3 | 68.3% | 74.3% | 100.0% | 108.3% |

## 91740197 on many machines

Commit `91740197`, with 12 virtual machines for servers and 25 for nodes, each of 8 cores and 32 GiB. **Each figure is from one run,** all on the same machines.
Packets pass through a tunnel on those cores, so a round trip takes 2 ms when idle and far longer under load. In one sample, hosts withheld up to 48% of a machine's
processor time. Every audit passed. OneHeap used TLS, and the others none.

### A railway's peak

`day` with 200 nodes of 64 threads and 3 million sessions, which are 42 million objects in 34 GiB. OneHeap had 8 stripes. Hazelcast had 12 members, and
runs entry processors with no lock and no disk. 137,000 requests a second are 150,400 lock acquisitions.

| | Offered | Seconds | Served | p50, ms | p99, ms | Longest, s |
|---|---|---|---|---|---|---|
| OneHeap | 80,000 | 150 | 79,989 | 17 | 147 | 7.6 |
| OneHeap, four phases in a row | 137,000 | 600 | 136,975 | 24 / 25 / 24 / 28 | 528 / 1,401 / 169 / 171 | 20 / 15 / 30 / 2.3 |
| Hazelcast | 80,000 | 20 | 79,963 | 10 | 157 | 0.7 |
| | 137,000 | 20 | 136,827 | 17 | 169 | 0.6 |

- **OneHeap served every request of those ten minutes, and none threw.** The median second had a p99 of 156 ms, but 51 of the 600 had one over 1 s.
- **One stripe changed its active twice with no fault injected,** each time because it answered its mirrors late. That accounts for 21 of those seconds. The others have no established cause.
- **Memory had not levelled.** A stripe's objects grew from 4.5 to about 5.4 GiB, since garbage was freed more slowly than sessions were removed.
- A bare prototype of this design, with no agent, TLS or failover, ran `booking` over 200,000 sessions at 137,000 a second with a p99 of 40 ms. The target of 1.5 times that is missed.
- Hazelcast's first phase, a closed loop, served 136,214 a second with a p99 of 995 ms. OneHeap had no such phase, and 300,000 acquisitions a second were not tried.

### Faults at that size

They followed in the same run. Each machine of servers had two stripes. Losing power killed processes without closing their connections, but dropped no unforced write.

| Fault | Offered | What callers saw | Target |
|---|---|---|---|
| An active's machine loses power | 137,000 | A stall of 2.1 s. p99 was normal after 9 s, and the slowest call took 6.9 s | 1.5 s: missed |
| An active's machine is cut off for 15 s | 137,000 | A stall of 2.9 s, and then about 100,000 served a second for 22 s. The backlog reached 12 s, and the slowest call 23 s | 1.5 s: missed |
| An active's disk is held to 200 operations a second | 137,000 | A mirror took over after 2 s, with a stall of 1.7 s | 5 s: not shown, since the last backlog remained |
| A machine of 8 nodes is cut off for 12 s | 100,000 | The other nodes' slowest call took 3.2 s. 152 calls threw for lost leases as it came back, and its own backlog took 13 s more | 4 s: met |
| Two mirrors start with empty disks | 100,000 | p99 stayed within twice its normal 80 ms. They were still catching up when the load ended, 90 s later | Twice normal: met |

No other call threw. The backlog of the second fault lasted 70 s, through four more changes of active: two that handed back, the slow disk's, and one with no fault.

### Hot locks, fan-out and 1,000 nodes

| Run | Requests a second | p99, ms | Target |
|---|---|---|---|
| `hot`, 200 nodes of 16 threads, 2 stripes, a closed loop of 12 s | 125,548 | 48 | 200,000: missed. Each node had at least 0.92 of its share |
| The same with `--logging 100` | 77,454 | 86 | Half of that rate: met |
| `fanout`, 200 nodes of 32 threads, 8 stripes, 200,000 sessions, closed loops of 12 s: no notice | 253,596 | 159 | |
| With 100 changes a second | 258,730 | 151 | A cost under 10%: met. Staleness under 200 ms: its p99 was 127 ms, and its longest 276 |
| With 10,000 offered, of which a third were made | 251,026 | 148 | Missed, since the writer fell behind. Staleness was 189 ms at most |
| `booking`, 1,000 nodes of 12 threads, 8 stripes, 200,000 sessions, a closed loop of 25 s | 75,171 | 1,352 | 300,000 acquisitions: missed |

The 1,000 nodes ran 40 to a machine, with only the quick compiler. Their seat requests had a p99 of 24 s. Offered 100,000 a second, they were falling behind
when an active was killed. All had checked in 1.1 s later, and no call threw.
