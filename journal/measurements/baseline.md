# The baseline

Commit `982d81d6d79d`, tagged `baseline`, is the first whole slice before any tuning. Later versions
are measured against it. (Its `EveryMethodIT` can fail on a race in the test's own recorder, which
`1b39b73` fixes.)

## Figures

A 32-core AMD EPYC virtual machine, JDK 17, servers on 8 cores and nodes on 12:

```
./oneheap bench booking --plain --server-cpus=0-7 --node-cpus=8-19 --seconds 10 --warm-up 20
./oneheap bench hot --plain --server-cpus=0-7 --node-cpus=8-19 --seconds 4
```

Each comparison ran the two commits in turn on a fresh machine. Every audit passed.

| commit | `booking` requests/s | p99, ms | node CPU, µs a request | `hot` requests/s |
|---|---|---|---|---|
| `baseline` | 59,071 / 72,401 / 70,185 | 74 / 25 / 26 | 147 / 133 / 139 | 3,959 / 5,158 / 4,569 |
| `548a40f`: spin for the mutex, smaller reads | 67,066 / 72,793 / 75,465 | 46 / 24 / 27 | 131 / 134 / 130 | 5,023 / 5,033 / 4,615 |
| `baseline` again | 53,978 / 74,797 / 73,494 | 85 / 22 / 28 | 159 / 130 / 135 | 4,165 / 4,600 / 4,709 |
| `8d17d09`: garbage collection, woven libraries | 59,299 / 64,532 / 73,165 | 64 / 62 / 39 | 141 / 137 / 132 | 4,171 / 4,937 / 5,037 |

A request puts about 1,310 bytes on all links, and takes 52 to 68 µs of the three servers' CPU. The
first run on a fresh machine is always the slowest.

Neither later commit is outside the baseline's range in throughput, so neither is a gain. The median
of `8d17d09` is 12% lower, and its p99.9 was 140 to 206 ms against 94 to 178 ms. Garbage collection
is the suspect, and its cost has not been measured alone.

## After tuning

`baseline` and `02ffdf5` ran `booking --plain` in turn on one fresh machine, three times, with phases of
8 s. The baseline had `--warm-up 25`, and `02ffdf5` was run by `bench/compare booking/oneheap-plain`.
Every audit passed.

| commit | threads | requests/s | p99, ms | server CPU, µs | node CPU, µs |
|---|---|---|---|---|---|
| `baseline` | 32 | 60,999 / 66,148 / 64,926 | 55 / 39 / 28 | 60 / 61 / 61 | 142 / 151 / 150 |
| `02ffdf5` | 32 | 105,706 / 107,985 / 103,038 | 12.7 / 12.5 / 13.1 | 26 / 26 / 27 | 65 / 62 / 66 |
| `02ffdf5` | 24 | 97,410 / 94,907 / 93,870 | 9.3 / 9.8 / 9.6 | 29 / 29 / 30 | 65 / 65 / 67 |

- With the same threads, the median rate is 1.63 times the baseline's, at a third of the p99 and 43% of
  the CPU a request.
- **Not all of that is the product's.** Each commit ran its own harness. The baseline's nodes share
  their 12 cores and warm up for a fixed time. Today each node has cores of its own, and the warm-up
  waits for the compiler. The harness's part of the gain was not measured.
- The plain hot lock with 8 threads a node served 5,242 requests/s at 8 nodes, 3,878 at 50 and 2,367 at
  200, where p99 was 1,335 ms. These single runs were not side by side with the baseline's below, but
  at 200 nodes they show no gain, and a longer tail. `@Delegated` served 43,604, 56,169 and 47,993.

## Lock ping-pong

The fear was that one lock wanted by 200 nodes would collapse to a few hundred acquisitions a second.
At `baseline` it does not collapse, but it is slow at every size. These are single runs of
`bench hot --plain --threads 8 --warm-up 15 --seconds 8` on a quiet machine, and every audit passed.

| nodes | loop | requests/s | hand-offs/s | p50, ms | p99, ms | smallest share |
|---|---|---|---|---|---|---|
| 8 | closed | 3,391 | 427 | 17 | 40 | 1.00 |
| 25 | closed | 2,675 | 338 | 72 | 109 | 0.99 |
| 50 | closed | 3,568 | 452 | 110 | 141 | 0.99 |
| 100 | closed | 3,449 | 437 | 231 | 268 | 0.96 |
| 200 | closed | 2,534 and 2,963 | 322 and 377 | 618 and 514 | 758 and 651 | 0.89 and 0.90 |
| 200 | 2,000/s offered | 1,964 | 436 | 239 | 532 | 1.00 |

- The baseline already has a fair queue, one recall for each holder, and turns. Each hand-off serves
  all 8 of a node's threads, and costs about 500 bytes a request however many nodes wait.
- So the rate is 8 times the hand-offs, and a hand-off takes 2.2 to 3.1 ms. A caller waits for one
  round of all nodes. The targets, 10,000/s and 250 ms, need a hand-off of 0.8 ms.
- From 50 nodes on, the JVMs had a 160 MB heap, the serial collector and only the quick compiler, with
  `-XX:CompileThresholdScaling=0.05`, and were started 0.2 s apart. That is why 50 nodes beat 25: a
  node with a dozen turns a second stays in the interpreter and in profiled code for minutes.

## Before the baseline

The first quiet runs gave 37,071 and 37,999 requests/s, below the 50,000 that we expected of a sound
structure. They had 16 threads a node and a heap that grew during the run. With 64 threads it was
44,857. A fixed, pre-touched 3 GB heap on huge pages made that 68,054. So the benchmark's nodes got a
fixed heap, as the other systems had, and 32 threads.

## Where the time goes

From a CPU profile of `548a40f`, 36 to 48 s after the nodes started:

| on the nodes | share |
|---|---|
| The optimising compiler, still warming up | 39% |
| Reading the session's 360 fields | 19% |
| Parking and unparking threads | 14% |
| The network thread | 11% |

- **Wrong guess:** that the compiler was copying the slow read into every field access, and that
  threads slept for the mutex. Fixing both gave about 4%, within the noise. A log of compilations
  showed no one method to blame: some 1,300 compilations, on a JVM that has one thread for them. A
  warm-up of 20 s measures a JVM that is not warm.
- **Tails.** Young collections took 118 to 202 ms every 3 s, copying the 45 MB of other nodes' sessions
  that had been cached meanwhile. A session of 10 KB is about 500 Java objects.
- **Hand-offs between threads.** Waking a thread on another core took 38 µs on this machine. One saved
  batch crosses about 13 threads, since each server's network, core and disk have their own.
- **`hot`** makes 200 hand-offs a second, of 23 requests each. With the servers' files on a tmpfs it was
  no faster (3,951), so the disk is not the limit. The likely one is waking each of a turn's threads
  only after the last has left.
- **The store** takes 5 to 8 µs a batch once the heap outgrows the processor's cache; see
  [object-store.md](../decisions/object-store.md).

## Stalls before any tuning

One run each at commit `1115401`, with 64 threads a node. The nodes could not carry more.

| fault | longest stall at 25,000 requests/s | at 45,000 |
|---|---|---|
| `kill-active` | 0.63 s | 1.04 s |
| `freeze-active` | 1.03 s | 1.76 s |
| `kill-mirror`; `freeze-mirror` | 0.16 s | 0.23 s |
| `wipe-mirror` | 0.50 s | 0.25 s |
| `kill-node`; `freeze-node` | 3.05 s | 3.06 s |
| `kill-active-and-node` | | 3.60 s |
