# A backup that follows

A heap that was restored from a backup lacked 159 bookings that had been paid. The aim was an archive
that is under a second behind, restores to any recent time, and never makes a save wait.

Copying a log is easy. The hard part is where to cut several logs, so that together they are a state that the heap had.

## Where to cut

Only the last was built, so the others have no numbers.

| Option | Against |
|---|---|
| Stop the actives for a round trip, as `backup FILE` does | From a second site, five stalls of 20 ms or more each second |
| Take each log's end as it arrives | A write without its cause, or a reference to an object that was never made |
| Cut by the servers' dates | A wrong clock gives a wrong heap |
| Markers on every channel (Chandy and Lamport) | Nodes are channels too, so every message would change |
| Log a clock with every record | A cost on the hot path, and every message between stripes must carry it |
| **Cut at one stamp, as a moment does** | Records with no stamp need rules of their own |

My first design was just "every record up to the stamp". Reading the records one by one showed three holes.

| Hole | Rule |
|---|---|
| A stripe whose clock is behind can still give a lower stamp after it has answered | A second round shows it the stamp, and waits for a save |
| A forgets a commit by a record with no stamp. B's outcome lies behind a later batch, so past B's cut. The restore would abort B's half | A third round, and the restore reads on for outcomes alone |
| A verdict has no stamp. An idle stripe's cut can free an object whose last reference another stripe drops only after the stamp | No moment counts if a stripe passed such a turning point since the round before |

`ArchiveTest` has a case for each. With the three rules taken out together, exactly those three cases failed.

The last rule also serves for stripes that come and go, and for partitions that move: such a record only has to raise a count.
The restore runs `SavedState` and then the ordinary `Restriping`, so it has no rules of its own about owners or parts. That costs a temporary backup file.

Since moments give the consistency, snapshots need none. Each stripe's is taken alone on a mirror, and no active is ever stopped, unless it is its stripe's only server.

## Smaller choices

- **Keeping the servers' logs.** A small heap cuts its log within milliseconds of a snapshot, so a follower 200 ms behind would lose it each time. Raising the mirrors'
  `keepFrom` was less code, but that also keeps 32 MiB of blocks on each server's Java heap while a follower is dead. So a claim holds only files.
- **One commit point.** A torn last moment cannot be told from a damaged one, and a cut-off file would quietly restore an older heap. So `head` names
  exactly what counts. It costs two more forces for each moment.
- **Times in a gap are refused.** The log of an absence is copied, but has no dates. Giving the last moment before it would be an older heap than was asked for.
- **Patience.** The commands' 10 s would have made a frozen active cost 12 s of lag. It is half the time since the last progress, and 0.5 s at least. That was too short for a new JVM's first
  TLS handshakes, and each start complained of a heap that was not serving. The first survey now has the usual 2 s.
- **Metrics have no TLS.** I meant to reuse the servers' HTTPS, but an operator's certificate names no host.

## Results

All on three cores of a machine at a load of about 45. [The manual](../../docs/operating/standby.md#speed) has the times.

- Three stripes, transfers over several and garbage cycles, with three actives and three followers killed and two servers frozen: all 461 moments that were restored and audited were right.
- From one stripe to two and back under the same load, with no partition moved: all 138 moments were right. The lag reached 2.3 s, through the switchover and the new stripe's first snapshot.
- In six alternating pairs of 5 s, 512 threads saved 30,500 to 36,600 batches a second with the follower, and 29,800 to 37,300 with it paused. The p99 was 49 to 62 ms, and 46 to 65. So any cost is within the noise.
- The follower took 12 s of processor in 188 s, for 1.9 GB.
- **150,000 acquisitions a second was not reached,** since those cores could not make that load. A save took about 90 bytes of log, so that would be 14 MB a second. Loading wrote 19, with a lag under 0.5 s.
- No link with a real delay was tried. The follower asks for each piece, so a far site limits its rate. A window would lift that.
