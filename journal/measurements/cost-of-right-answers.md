# What the fixes for wrong answers cost

Moments for every call, the check on lost updates, tasks, stack checks and unwinding all touch the path of a request. The aim was
under 5%. Each was timed alone on a busy machine, where each looked like noise. Together they were not.

Plain `booking`, 8 nodes of 64 threads on 12 cores and servers on 8, JDK 17, on an otherwise idle 32-core EPYC. Three alternating runs of
10 s each, after 25 s of warm-up:

| | 54028c1 | ad30fe3, with the fixes and no tuning |
|---|---|---|
| Closed loop, requests/s | 129,000; 140,000; 142,000 | 109,000; 118,000; 115,000 |
| Node CPU for a request at 25,000/s, µs | 150; 149; 149 | 185; 188; 179 |
| Time that the nodes spent compiling, at 25,000/s | 1 to 2% | 5 to 7% |
| Server CPU for a request, µs | 109; 110; 111 | 110; 111; 111 |
| Bytes for a request | 1,178; 1,166; 1,182 | 1,215; 1,208; 1,214 |
| p99 at 25,000/s, ms | 5.3; 9.7; 13.2 | 5.9; 5.3; 5.6 |

So they cost 17% of the closed loop, all of it on the nodes. Part of that is a longer warm-up, since the compilers were still at work.
The lesson: time the sum on a quiet machine, because five changes that are each within the noise are not.

## The open loop

Shipping, shorter pauses and fewer wake-ups were meant to win that back. They did not. Plain `booking` with 96 threads a node, on the
same kind of machine, in three alternating runs with 10 s at each rate. The warm-up was 35 s for 54028c1 and 60 s for 35cacc6e.

| Offered | | 54028c1 | 35cacc6e |
|---|---|---|---|
| 50,000/s | Served | 49,976; 49,975; 49,948 | 49,954; 49,958; 49,967 |
| | p50, ms | 2.0; 2.0; 1.8 | 5.6; 2.6; 2.4 |
| | p99, ms | 49; 41; 25 | 79; 186; 94 |
| | Node CPU, µs | 144; 143; 139 | 193; 188; 191 |
| 100,000/s | Served | 99,934; 99,906; 99,886 | 75,525; 97,900; 92,637 |
| | p50, ms | 3.4; 3.9; 3.6 | 1,630; 59; 91 |
| | p99, ms | 123; 153; 164 | misses; 905; misses |
| | Node CPU, µs | 107; 107; 110 | 122; 106; 111 |

At 50,000/s a request costs the nodes a third more, and the median p99 has more than doubled. 100,000/s is no longer held.
A request puts about 1,400 bytes on the loopback, where plain code at 02ffdf5 put 1,140 to 1,170 in a closed loop.

On an idle machine, and after 57318509 had changed the cache's admissions, the gap was smaller. Two runs of each in turn, with 8 s at each rate:

| p99 in ms at | 25,000/s | 50,000/s | 100,000/s | closed loop, requests/s | node CPU at 50,000/s, µs |
| --- | --- | --- | --- | --- | --- |
| OneHeap at `29171618`, plain | 2.4 / 2.5 | 7.8 / 4.4 | 264 / 51 | 174,950 / 207,654 | 112 / 108 |
| Release `54028c1`, plain | 2.0 / 2.0 | 4.9 / 4.2 | 38 / 86 | 224,552 / 247,200 | 89 / 88 |

A profiler ran on two nodes during the first run's last two phases.

The two commits were level at 50,000/s, a request cost the nodes a quarter more, and the
closed loop was 16 to 22% lower in each pair. Whether the machine or that commit made the difference is not known.

The cause is not isolated, but there are three leads, each from one run:

- Young pauses still set the tail. At 100,000/s they had a median of 51 ms and took 0.9% of the time, with 54 MB surviving each.
- A profile of 392 samples was flat. Primitive hash maps had 14%, and noting reads for the check on lost updates 4%.
- With 4 nodes and half the cache, the closed loop served 47,700, or 54,800 with shipping off, where 54028c1 served 71,200. So there
  shipping is under a third of the loss. Fetches for a request were 0.12, 0.18 and 0.09.

We meant to bisect by node CPU for a request. [compiling-and-survivors.md](../decisions/compiling-and-survivors.md) has the causes that were found instead.

The processors waited for their host for 23, 1 and 3 s in the runs of 54028c1. They waited 96, 32 and 329 s in those of 35cacc6e,
which were three times as long and included Hazelcast's. That may explain some of the spread, but the quietest run lost too.
