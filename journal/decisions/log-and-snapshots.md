# The log and its snapshots

## The problem

Every release waits for the log. It must take 400,000 records/s of about 70 bytes with little delay,
and also a record of 65 MiB. It must be cut, and a server with nothing must catch up under that load.

An earlier experiment on this kind of disk set two choices. A forced append took 0.20 ms in a file
filled with zeros, against 0.37 ms in a growing one. A snapshot forced only at its end stalled the log
for 246 ms; paced to 200 MB/s and forced every 1 MB, for 9 ms at worst.

## Choices

These were reasoned, not measured against each other.

- **Positions are byte offsets.** Record numbers would need an index to find a place on disk. Offsets
  need none, and lag, windows and progress all come out in bytes.
- **One block format** serves the log, snapshots and the wire. A block is checksummed once, and the
  same array goes to the disk and to both mirrors. Large records are split, since one 65 MiB frame on
  a slow link would hold up heartbeats for longer than the timeout.
- **Dropping a tail writes nothing.** Each block names its position and the view before it, so a stale
  block, in a recycled file or a dropped tail, does not continue the log.
- **Disk work is whole tasks on three lanes**, not single asynchronous calls. "Write, force, rename" stays
  straight-line code, and the fake disk can stop a task at any step.
- **A mirror writes a fetched snapshot to disk, then loads it.** Loading as it arrives would be quicker,
  but would destroy the old state before the new is complete.

## When to end a block

Three replicas ran in one JVM on loopback, sharing one ext4 virtual disk, with 200 MB snapshots and an
open loop of 400,000 records/s. Other work kept the 32-core Xeon's load between 6 and 82, so these are
rough. Each range covers the 5 s windows after the first of each run. The delay is from a record's
creation to its being applied on the active.

| A block ends | Runs | Median delay | 99th percentile | The active's loop |
|---|---|---|---|---|
| at every pass, load 7 | 1 | 0.83-0.94 ms | 4-13 ms | 0.61-0.66 core |
| at every pass, load 19 | 1 | 1.01-1.14 ms | 4-39 ms | 0.65-0.69 core |
| at every pass, load 82 | 1 | 1.47-2.14 ms | 17-65 ms | 0.38-0.43 core |
| when the active's disk is idle, load 24-26 | 2 | 1.27-1.62 ms | 4-98 ms | 0.40-0.49 core |

Both held the rate. Ending a block at every pass was about 0.4 ms quicker at like load, and cost about
0.2 core more. It was kept: callers wait for the delay, and a busy loop makes longer passes, and so
fewer blocks, by itself. If the active's thread proves to be the limit, the other rule is one line in
`ActiveRole.seal`.

At 1,000 records/s the median was 0.7 to 1.05 ms. An empty server caught up under the full load with one
snapshot every time: in 1.1 to 3.3 s, and in 7 to 28 s at load 82.

## What went wrong

Restarting from a survivor first left the blocks beyond a damaged one in place. A lone server then saw
them at its second start, and refused the log again. The command now erases them.
