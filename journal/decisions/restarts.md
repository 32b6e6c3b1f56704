# Bounding a restart

## The problem

A server with 30 GB should be in step within 90 s of its start. [On real machines](../measurements/four-stripes-at-the-peak.md), 9 GiB took 60 s, three quarters of it to replay.
A snapshot was due only when the log had grown as large as the last one, and the log grew by a quarter more while it was written. So 30 GB could have up to 40 GB of log to replay: over five minutes.

## How it was measured

`day` made 250,000 sessions, which take 3.1 GB, and ran a million requests. They logged 165 bytes each: 592,000 plain batches of 58 bytes, and 145,000 other records.
A throwaway program copied those objects under new ids, and wrote a log of the plain batches, spread evenly over the copies. That is the dearest log for its size.

A lone server then started on four cores, with its files on a tmpfs. So **no figure here includes a disk.** Other work kept the machine's load between 80 and 190, partly on the same cores.

| Store, snapshot, log | Code | Start and scan, s | Load, s | Replay, s | In all, s |
|---|---|---|---|---|---|
| 15 GB, 13.9 GB, 28 million records | Before | 1.9 | 34.9 | 47.9 | 84.6 |
| | After | 2.2 | 15.8 | 46.7 | 64.7 |
| 3.1 GB, 1.4 GB, 1.3 GB of bulk loading and `day`'s 163 MB | With the first three changes below | 2.4 | 2.4 | 6.2 | 11.0 |

Each is one run. The first log is as long as the new bound allows, and the old rule allowed eleven times as much.

## Replay: bounded, and no cheaper

A small record costs 1.6 µs, and a byte of a large one about 3.5 ns. The profile is flat:

| Part | Share |
|---|---|
| Fetching the objects into the processor's cache | 31% |
| Finding the slots | 23% |
| Writing, with the old bytes for the past | 16% |
| The history of locks | 11% |
| Decoding | 8% |

The floor for one thread is the first line, 0.5 µs. Even that would leave 30 GB with minutes, so the log had to get shorter.

| Option | Why not, or why |
|---|---|
| Skip the past and the history of locks far from the log's end | A fifth at most, and the server would then know less than its peers. Not built |
| Replay on several threads | Whether a batch is refused depends on earlier batches, of any object. Not built |
| A bound in bytes | A byte of small records costs seven times one of large ones |
| A bound in bytes, with 384 more for each record | Chosen: 12 GiB, which took 47 s above. A snapshot begins by two thirds of that, and speeds up if it would not end within the rest |

No snapshot begins during a replay, since that changes objects faster than a snapshot writes their old versions. This was reasoned, not measured.
That rule first had no end. A mirror that is barely faster than the load would then never cut its log, and fill its disk. So a snapshot now begins once the replay passes the usual log plus what is kept for an absent mirror: three times a large snapshot.

**What it costs** follows from those figures, and was not measured under load. A request of `day` counts 450 bytes, so a snapshot begins every 17 million requests.

| Snapshot | Requests a second | Each server's snapshots wrote, MB/s | They now write |
|---|---|---|---|
| Up to 2.5 GB | 30,000 | 4 | The same |
| 7 GB | 30,000 | 4 | 12 |
| 27 GB | 30,000 | 4 | 47 |
| 27 GB | 137,000 | 20 | 210, the limit, without a pause. A replay can then take 60 s |

## Loading: three kinds of thread

The guess was that the one thread which adds objects was the limit. It was busy for only a third of the time. It waited in turn for the disk's thread, and for the one that touches new memory.
Each line adds a change to the one above. The snapshot had 5.5 GB and 7 million objects. These runs read two runs of blocks ahead, and the final code reads one.

| Change | Load, s, two rounds | An earlier round, with the cores crowded |
|---|---|---|
| None | 10.4, 9.5 | 23.0 |
| A large block is read straight into its own array | 10.6, 9.5 | 16.6 |
| The next run of blocks is read and checked meanwhile | 8.7, 8.8 | 8.4 |
| A chunk's places in the id table are fetched together | 6.6, 8.4 | 13.0 |
| Up to four threads touch new memory | 4.3, 5.2 | 13.5 |

The first change gains nothing that shows. It stays since it saves a copy, and arrays of 2 MB, which G1 treats as huge.

The main thread now needs 3.0 s of those, which is its floor of 1.8 GB a second: half to add objects, a third to parse and check them.
Several threads that add objects would need a divided store, and few disks read that fast.

## The scan stays

A server must know where its log ends, and in which views, before it speaks to a peer. The scan takes under 1 s for each GB, and the bound now limits it too.
The replay's second reading comes from the system's cache, on the disk's thread. The warning of a held-up main thread came from the scan, and the watch now begins after it.

## What that means for 30 GB

By extrapolation: 3 s to start and scan, 30 to load, up to 47 to replay, and 4 to catch up with 30,000 requests a second. That is 84 s at worst.
A disk that reads under 1 GB a second will miss the target, unless the files are still in the system's cache.
An empty server misses it too, since the snapshot alone takes 130 s to send.

## Under load

Three servers and two nodes shared the four cores, with `day` at 5,000 requests a second on 705 MiB.

| Event | Result |
|---|---|
| A mirror is killed and started | Ready after 15 s |
| The same, with an empty directory | Ready after 19 s |
| `oneheap purge`, twice | Ended after 40 and 66 s |
| Again, and a mirror loses its directory as the purge's snapshot begins | Ended after 86 s |

No server warned, and the audit passed. Over those five minutes the p99 was 365 ms and the slowest request took 0.9 s, with no control run.

A purge's zeros could meet a reader of the same log file, since the two use different lanes. By reading the code, that does no harm.
The zeros lie before the log's start or beyond its end, and a reader stops at what is forced. A mirror that needs what lies before the start is dropped, and a following backup is told that it is gone.
