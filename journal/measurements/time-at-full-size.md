# Where the time went at full size, at 5a1543a9f

**In short.** At the peak a request computes for 1% of its time, and waits 1.3 times for a round trip that packets have slowed from 1.6 ms to 15.
Two changes let 12 servers carry the peak in place of 24: nodes space their frames, and slow sections no longer drain the active's back.
No switch that was tried moved the p99 of a calm peak beyond the noise. Most stalls of over 2 s were on the busiest seat maps, after a change of active, a move or a new holder. Nothing was lost.

## Method

Commit `5a1543a9f`, and `bench day` with TLS: 200 nodes of 64 threads, 3 million sessions, and 137,000 requests a second. Nodes had 25 virtual machines and servers 12, of 8 cores each.
Packets pass through a tunnel on those cores, so a real network should be quicker. Hosts withheld processor time (*steal*), and which machines they starved changed within minutes.
**Each figure is from one run.**

| Run | Code | Stripes | Mean steal on nodes; worst active | Audit |
|---|---|---|---|---|
| A | The product unchanged | 8, then 9 | 7 to 11%; 45% | Passed |
| B | With switches | 4 | 16 to 21%; 52% | None |
| C | With switches | 4 | 12 to 25%; 44% | None |
| D | With switches | 8 | 11 to 16%; 24% | Passed |

No call threw in any run. In B, C and D a slow active kept its role. The harness looked at each running request 50 times a second, and the servers ran under a profiler. The audit had 32 threads on each of its 32 nodes, and not 9.
A latency counts from when a request was due. Its *own* latency leaves out the wait for a free thread.

### What the hardware allows

| | Measured |
|---|---|
| A round trip, nearly idle | 1.6 ms |
| A force, at the peak | 0.2 to 0.4 ms on average, and 1 to 2 ms at p99 |
| Bulk, into one machine; onto its disk | 495 to 580 MB/s; 154 to 334 MB/s. These are from the machines of D |
| Echoes of 256 bytes at one machine, over 184 connections: 28,000 a second | A median of 2.5 to 5.9 ms, on three machines |
| 41,000; 55,000; 82,000 | 7 to 10 ms; 10 to 19 ms; 30 to 177 ms |

So a tunnel is prompt up to about 30,000 packets a second each way. **An active of eight takes in 38,000 and sends 34,000.**

## 1. The table

All of this is from run A.

| Phase | Took | Limit | Half of the machines | 90% | The last | Long tail |
|---|---|---|---|---|---|---|
| Loading | 181 s | 27 s | 157 s | 172 s | 181 s | 9 s |
| Warm-up, until each node serves its share of the peak | 76 s | 17 s | 51 s | 52 s | 76 s | 24 s |
| Steady peak, 120 s: a machine's p99 | | 12 ms | 116 ms | 216 ms | 1,640 ms | 1,424 ms |
| An active is killed: a node is welcomed again | 1.33 s | 0.07 s | 0.57 s | 0.99 s | 1.33 s | 0.34 s |
| … and has no backlog | 23 s | 0.2 s | 16 s | 21 s | 23 s | 3 s |
| Its machine is cut off: welcomed | 1.80 s | 0.57 s | 0.98 s | 1.42 s | 1.80 s | 0.38 s |
| … and no backlog | 19 s | 1.4 s | 12 s | 16 s | 19 s | 3 s |
| Audit, after 25 s for ledgers and new nodes | 55 s | 8 s | 30 s | 47 s | 55 s | 8 s |

The failovers count the 200 nodes, and the other rows their machines. Compilers had gone quiet on only 9 of the 25 machines after 90 s.

**How the limits were counted.**

- Loading: each server machine must write 8.2 GB, which is 33 GB three times over 12 machines, at 300 MB/s.
- Warm-up: a machine's compilers worked for 139 core-seconds, and it has 8 cores.
- A change takes two round trips and a force, or 3.5 ms. A shipped seat of another node's session takes seven round trips and a force, or 12 ms.
- A failover: 28 MB of check-ins at 500 MB/s, and five round trips. A cut-off adds the 0.5 s of silence. The backlog then goes at the spare rate of 94,000 a second.
- The audit: 33 GB from eight actives at 500 MB/s.

| Single requests, ms | Typical | Slowest 1% from | Own latencies |
|---|---|---|---|
| The limit | 3.5 | 12 | |
| At 5,000 a second | 5.4 | 45 | |
| At the peak, for 120 s | 20 | 467 | 20 and 155 |
| At the peak, for 40 s in which no machine fell behind | 18 | 108 | 18 and 106 |

### What machines did, up to the 90%

Cells are percentages of all cores: the nodes' machines first, and then the actives'. *Sending* is the tunnel and soft interrupts.

| Phase | Computing | Sending | On disk | Withheld | Idle | What request threads waited for, % |
|---|---|---|---|---|---|---|
| Loading | 35; 34 | 9; 18 | 0; 3 | 9; 8 | 45; 36 | A key's lock 42, the save 23, the new session's lock 20, a catch-up 7 |
| Warm-up | 57; 28 | 11; 21 | 0; 2 | 7; 7 | 24; 39 | A shipped seat 43, a save 20, the table of types or a core 9, a fare's key 6 |
| Steady | 37; 26 | 13; 21 | 0; 2 | 11; 4 | 38; 44 | See below |
| After the kill | 39; 36 | 12; 24 | 0; 1 | 7; 6 | 40; 33 | A save 36, a shipped seat 23, catch-ups 18. Three quarters was for the new active, which is the one shown |
| Audit | 23; 18 | 6; 16 | 0; 1 | 6; 10 | 65; 52 | A key's lock, which brings its session, 87 |

| At the steady peak | Cores that ran | For each request |
|---|---|---|
| A machine of 8 nodes | Request threads 1.6, network threads 1.1, tunnel 0.85, compilers 0.32, soft interrupts 0.16, collectors 0.02 | 2.0 packets and 465 bytes out; 1.8 and 1,640 in |
| An active's machine | Tunnel 1.35, socket helpers 0.64, main thread 0.51, back 0.44, soft interrupts 0.31, a mirror 0.27, log 0.11 | 2.2 packets and 680 bytes in; 2.0 and 2,050 out |

A ping to an active then took 5.1 ms, and 30 at p99. A request waited 0.70 times for a save (22 ms), 0.34 times for a fetch or a catch-up (15 ms), and 0.25 times for a lock (25 ms).
Of a save, 4 to 8 ms pass between logging and saving, and 0.3 of those on disk. Of a fetch, 6.5 ms are the network. The other 9 are inferred to be queues for threads and cores at both ends.

| Share of a request's time, % | All | Slowest 1% |
|---|---|---|
| A save, or a speculation's | 54 | 29 |
| A shipped seat | 7 | 32 |
| The free count, read with no lock | 11 | 9 |
| A key's lock, mostly of an away or a new session | 9 | 10 |
| A session's lock | 5 | 7 |
| A fare's catch-up | 7 | 6 |
| Woken, and waiting to run | 3 | 4 |
| Computing | 1 | 1 |

With no machine behind, seats on the four busiest trains are 2% of requests and 37% of the slowest 1%. `create` is 1% of requests and 16% of those, since it waits four times.

### Why the last ones were last

| Phase | Why |
|---|---|
| Loading | Slower machines: the last three had 26 to 29% steal. Loading as a whole is bound by its 8 threads a node, which wait 4.3 times for each session |
| Warm-up | A slower machine, with 37% steal. All the others finished together, since all waited for the busiest seat map |
| Steady | Slower machines. Two with 37 and 40% steal kept queues of their own, which raised the p99 from 155 to 467 ms |
| Failover | Waiting for others: one thread reads all the check-ins. Of the last 20 nodes, 6 to 8 were on one machine, which after the kill had 33% steal |
| Audit | More work and slower machines. The first had one auditor each. The last five had two or three, and four of them 14 to 34% steal |

## 2. What to change, best first

| | Change | Gain | Where |
|---|---|---|---|
| 1 | A node spaces its frames to a stripe, as the active already does for its nodes | With 2, **12 servers in place of 24.** Measured | `StripeLink.flush`, `CoreRunner.unlock` |
| 2 | Slow sections and the slow log cause no drain | Frees a tenth to a quarter of a full active's main thread. Measured | `NodeMessages.keepLocks` and `whoHolds`, `BatchLogger.keepLocks` |
| 3 | A hot lock stays with a warm holder, and a move does not send it round | Aims at the calls of 2 to 60 s, and at a third of the slowest 1%. Inferred | `Placement`, `CallLine`, `Calls.staysHere` |
| 4 | Nodes name their copies in three slices, and not fifty | With 2, naming takes 3 or 4 s in place of 15 to 19. Measured | `Resumption.nameSlice`, `KeptCopies.askForNames` |
| 5 | Fewer waits: a calm of 80 ms, a free count that may be stale, and a creator that keeps its locks | The first two cut the median by a quarter, and packets by a sixth. Measured. No gain in p99 was shown | `CoverMessages.CALM_NANOS`, `Moments.read`, `LookUps` |

### Four stripes

Each cell is one stretch of 12 to 18 s at 137,000 offered: thousands served a second, and the worst active's steal. Spacing was 10 ms both ways, and blocks gathered for 2 ms.

| Code | Run C | Run B |
|---|---|---|
| Unchanged | 100 (44%); 104 (39%) | 78 (52%); 108 (30%) |
| Spacing alone | 93 (44%); 114 (27%) | 119 (30%); 136 (14%); 86 (38%); 88 (30%) |
| No drains alone | 98 (43%); 121 (36%) | |
| **Both** | **137 (9%); 131 (24%); 118 (41%); 137 (34%)** | |
| Both, in a closed loop | 175 (7%) | |

- **Steal blurs these.** The unchanged code never had four quiet actives. On quiet ones an earlier commit served 70,000 to 113,000.
- Spacing took an active's incoming packets from 34,000 to 48,000 a second down to 20,000 to 24,000, and its ping on quiet machines to 3 or 4 ms.
- **Halving the servers costs latency.** The best stretch had a median of 35 ms and a p99 of 472, or 235 of its own. No failover was timed on four stripes, which have little room for a backlog. One switchover there cut the rate to under 50,000 for about 4 s.
- At 70,000 a second, spacing raised the median from 22 to 26 ms. So it should follow the congestion, as the active's does. In B, gaps of 5 and 20 ms served 90,000 and 99,000, and 10 ms on nodes alone 101,000, all beside a starved active.
- In B, three stretches with spacing and the second unchanged one had a calm of 80 ms. The two slowest also held fewer seats, and three dropped the slow log's questions.
- Left out are two stretches with switchovers (84 and 111), one beside a spinning load (99), two with both changes and a longer calm (136 each), and a closed loop just after a switchover (150).

### Eight stripes

Run D, with 18 to 34 s for each row.

| Switches | Own p50; p99, ms | Waits for reads, a request | An active's packets, thousands |
|---|---|---|---|
| None, twice | 27; 189, and 36; 404 | 0.38, and 0.47 | 71, and 64 |
| A calm of 80 ms, just switched on | 25; 157 | 0.30 | 67 |
| That, and the active spaces nothing | 24; 158 | 0.23 | 70 |
| That calm, and no drains | 27; 198 | 0.24 | 63 |
| Those, and no read of the free count | 20; 175 | 0.04 | 59 |
| The benchmark holds only 2,048 seats | 28; 219 | 0.45 | 64 |

The free count's row is a bound, since that read was left out. At 5,000 requests a second the p99 is already 45 ms here, so the target of 10 ms cannot be tested on this network.

## 3. At the limits

Run A, at the peak. The heap recovered by itself each time, and the audit found every acknowledged change exactly once.

| What | Callers saw | Normal after |
|---|---|---|
| Twice the peak for 25 s | 231,000 a second, with no collapse. The slowest call took 2.7 s of its own | 24 s, once the backlog was served |
| An active is killed, with the busiest map | 86,000, and then about 120,000 for 9 s. Calls of up to 10.5 s | 24 s. The server was in step 32 s after its start |
| An active's machine is cut off for 15 s, with the second busiest | 46,000, and then about 115,000 for 5 s. Calls of up to 7.8 s | 19 s |
| A machine loses its power, with an active and a mirror | One second of 65,000. Calls of up to 4.1 s | 7 s. In step 56 s after the start |
| 20 nodes are killed and restarted | Their sessions wait 3.5 s, and seats up to 7.7 s. The new nodes fell up to 22 s behind | About 75 s |
| A mirror starts empty | No slump of its own | In step after 100 s |
| A backup | An active handed over meanwhile | Stopped at 15%, after 120 s |
| A ninth stripe, and two moves | Adding it cost nothing. After the moves, **calls of up to 61 s** | About 60 s |

The power loss did not drop unforced writes, so it tests silence and restarts only. Stores were at most 81% full when they were looked at. Fuller stores and a rolling restart of servers were not tried.
No recipe for one machine below has been run.

### `move-queues-hot-locks`

- **Showed:** moving partitions of stripe 0 made calls wait up to 61 s for seat maps on *other* stripes. `hot-locks` showed 4.5 hand-offs a second and a mean wait of 20 s. In D, moving one partition gave calls of 52 s, and about 130,000 a second for 40 s.
  Each such caller holds its session, so other requests queue behind it.
- **Cause:** the callers stop shipping during the lull, and queue for the lock. That was seen. The trigger is inferred: `Handovers.noticeIfSlow` sets `hurriesHolders` after 50 ms, and `Calls.staysHere` then sends every caller that holds a lock to take its own.
  A seat request always holds one, and a shipped call takes longer than 50 ms. The queue drains slowly, since `CallLine.VISITS_IN_A_ROW` lets only three nodes in between two turns of the home.
- **A wrong guess:** the limit of 200 ms, `LONG_CALLS_NANOS`. With 5 s the queue formed all the same.
- **Fix:** hurry only a caller whose own locks an open call needs. After the lull, let a queued caller give up its place and offer its section again.
- **On one machine:** in the simulator, with 60 nodes that ship nested sections to one lock, round trips of 15 ms, and a move on another stripe. Assert that the lock visits only a few nodes.

### `new-holder-cannot-keep-up`

- **Showed:** the busiest map needs 1,400 shipped calls a second. A holder that had kept it for minutes served 2,300. New ones served 400 to 1,400, and the line grew: calls took up to 36 s in warm-up, and 17 s in D, where four holders in turn took 60 s to catch up.
  These are also **the calls of 1 to 2 s in calm seconds.** Of the kept calls of over 0.6 s in A's steady phase, 74% waited longest for a shipped seat, and 23% for a seat's save, mostly in a speculation.
- **Cause:** the lock changes holders while its line is long. It is inferred that `Placement.hadBetterMove` blames a holder that is only cold or backlogged, and that each successor must compile the section anew.
- **Fix:** judge a holder by the calls that it serves a second, and not by their wait. Move a busy line only to a node that has lately run that section. Let several runs be under way across stripes.
- **On one machine:** `bench day --stripes 4`, with a rate at which one map ships, and a `kill-node` of its holder. In the simulator, make a node's first 10,000 calls three times as slow, and count the holders.

### `naming-copies-slumps-stripe`

This is the slump after a failover, which was `busy-failover-leaves-backlog`.

- **Showed:** after five of six changes of active at the peak in A, the heap served under 135,000 a second for 5 to 14 s. The new active's saves took 26 ms in place of 6, and the busiest map got at most 500 calls a second for 7 s.
- **Cause:** naming takes 15 to 19 s, and not the second or two that was meant. `Resumption.nameSlice` walks 8,192 handles of the *whole* cache, so a node needs 50 slices, one after the other, each a round trip to a full stripe.
  Meanwhile `KeptCopies.outdate` tests up to 200 filters for each change, which took 24% of the back and 13% of the main thread. Covers do not count either, so home sessions wait for catch-ups. The next bug adds to it.
- **Fix:** walk only that stripe's handles, in large slices. Slices 16 times as large, with no drains, gave this on the busiest map's stripe in D:

| Switchovers, in turn | Naming, s | Median under 100 ms again, s | Slowest call, s | Worst two seconds, a second |
|---|---|---|---|---|
| Changed, to a server that had never been active | 3.8 | 16 | 7.7 | 65,000 |
| Unchanged | 18.7 | 22 | 10.0 | 105,000 |
| Changed | 2.7 | 7 | 3.8 | 72,000 |
| Unchanged | 15.1 | 15 | 9.1 | 117,000 |

  So the dip is shorter but deeper. The two kinds of run went to different machines.
- **On one machine:** `CrowdFailover` with caches of 400,000 handles, or the simulator. Count each node's slices.
- **Check-ins** took 0.8 to 1.4 s in A. They are 28 MB and 1.2 million claims, for one thread, while the compilers take two cores. In one short profile, claims were a quarter of that thread's time. The rest was not separated.

### `slow-sections-drain-the-back`

- **Showed:** a full active's main thread spent 19 to 41% of its time in drains or on the back's work, against 6% at half that load. After a failover it was 39 to 44%.
- **Cause:** a section that lasts 50 to 100 ms sends `keepLocks`. `NodeMessages.active` drains for that, `Appender.recordSaved` drains again for its record, and the front then works for both halves until the pass ends.
  The slow log's `whoHolds` drains too: 8 to 10% after a failover. So a slow stripe makes slow sections, which make it slower.
- **Fix:** filter the ids at the back, and use `appendForBack`, as a throw-away switch did. That left 8 to 17%. Answer `whoHolds` at the front; the switch only drops it.
- **On one machine:** count a `Pipeline`'s drains while 32 nodes each run sections of 100 ms that have read a changing object.

### `first-call-queues-for-type-table`

- **Showed:** when 200 nodes shipped their first sections, the heap served 1,000 to 7,000 requests a second for 5 s, and calls took up to 9 s. Threads stood in `TypeTable.register` and `latest`, under `Parcel.packObject`.
- **Cause, inferred from the code:** every node finds the type missing, and then queues for the write lock, though the first has added it. Readers queue behind them.
- **Fix:** let a waiter for that lock look again when the table changes, or ship the addition.
- **On one machine:** have 100 small nodes first use one class at once, and count the write grants of `Ids.TYPE_TABLE`.

### `active-changes-with-no-fault`, again

- **Showed:** three hand-overs in 17 minutes at the peak, and one in loading. Each at the peak followed 29 to 45% steal, and cost 9 to 14 s. One stripe's role went there and back within a minute.
- **Cause:** `SlowActiveDetector.HAND_OVER_NANOS` bears 2 s of answers that are 14 to 24 ms late. A hand-over at this size costs far more than such a spell.
- **Fix:** scale the patience with the grants and copies that must be declared again. Shorter naming helps too.
- **On one machine:** the simulator, with a new active that is slow for 10 s, and bursts of lateness that move between servers.

### `backup-nearly-fills-disk`

- **Showed:** as two mirrors on one machine took their snapshots for a backup, its disk fell to 933 MiB free. Machines with no such snapshot had 9 GiB. The copy then ran at 70 MiB/s, which would take 8 minutes.
- **Cause, inferred:** each keeps its last snapshot and its log while it writes the new one, and both write at once. The slow copy was not traced.
- **Fix:** choose mirrors on different machines, and refuse a backup for which a disk lacks room.
- **On one machine:** two stripes on one small file system, each a third of its size, and `oneheap backup`.

### `day-sells-out-busiest-train`

`BookingClient.maxHolds` is at least 1, so 12,800 threads hold about 6,400 seats, and not 2,048. The busiest train had one seat free. A throw-away switch shared the holds among a node's threads. That map went on shipping all the same, for the 100 s that were run.
