# The published figures on many machines, at a506b0a1

Commit `a506b0a1`, with TLS, on 12 virtual machines for servers and 25 for 200 nodes of 64 threads. Each machine has 8 cores and 32 GiB. **Each figure is from one run.**
Packets pass through a tunnel on those cores, so a round trip takes 2 ms when idle and 7 to 14 ms under load. Both audits passed, and no call threw.
[The journal](four-stripes-at-the-peak.md) has the details, and [an earlier run](earlier-benchmarks.md#91740197-on-many-machines) with Hazelcast, fan-out and 1,000 nodes.

## A railway's peak

`day` over 3 million sessions, which are 42 million objects in 34 GiB, on 8 stripes. Each phase took 80 s. 137,000 requests a second are 150,400 lock acquisitions.

| Offered | Served | p50, ms | p99, ms | Longest, s |
|---|---|---|---|---|
| 100,000 | 99,979 | 15 | 101 | 0.9 |
| 137,000, four phases with no fault | 136,960 | 15 / 18 / 20 / 21 | 100 / 132 / 220 / 191 | 1.3 / 1.6 / 2.0 / 1.3 |
| A closed loop | 211,082 | 37 | 414 | 4.5 |

- No active changed under that load, except for the faults below. All eight did as the audit read the whole heap, which has since been [mended](../bugs/active-changes-with-no-fault.md).
- **Four stripes did not carry the peak.** In a run of a slightly earlier commit they served 70,000 to 113,000 a second, and fell behind.

## Faults at that size

| Fault, at 137,000 a second | Work lost to the first stall | Slowest call | p99 normal after | Target |
|---|---|---|---|---|
| An active is killed | About 0.8 s | 4.0 s | 11 s | 0.3 s and 2 s: missed |
| An active's machine is cut off for 15 s | About 1.4 s | 11.1 s | About 47 s | 0.8 s and 3 s: missed |

When the first server was back in step, the role returned to it. That stalled callers nearly as long as the kill, so it now [waits for a light load](../../docs/operating/operations.md#where-the-actives-are).
In the run on four stripes, a killed server with 9 GiB was in step about 60 s after its start.

## On starved machines

[A later run](half-an-hour-at-the-peak.md), of commit `3330a4bc`, met hosts that withheld a seventh of all processor time, and up to 64% of one machine's.
Its audit passed, and no call threw. **It did not keep up:** over 30 minutes at 137,000 a second, phases served 102,000 to 137,000, with a p99 of 3.5 s at best.

- The stores stayed level, at 4.4 to 5.1 GiB a stripe, though starved actives handed over 31 times (`active-changes-with-no-fault`).
- A killed active cost about 0.5 s of work, and a cut-off 0.8 s.
- A killed server with 4.7 GiB was in step after 44 to 61 s.

## One lock for all nodes

`hot`, in phases of 10 s.

| Offered | Served | p99, ms | Least share of a node |
|---|---|---|---|
| A closed loop | 171,447 | 96 | 0.93 |
| 500,000 | 165,077 | Falls behind | 0.95 |
| 40,000, right after that | 39,970 | 29 | 1.00 |
