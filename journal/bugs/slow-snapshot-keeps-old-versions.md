# A slowed snapshot kept too many old versions

## The problem

While the log is busy, a snapshot slows from 200 MiB/s to four times the log's rate, or 40 MiB/s. But a change of 100 bytes makes it keep the whole old object, in direct memory that is never given back, and then in a file.
By calculation, 50,000 changes a second over 4 GB of 8 KB objects would keep 2.7 GB at the slow pace, and 0.6 GB at the full one. It was found by reading, and was not measured on a server.

## The fix

A snapshot that holds over 128 MiB of old versions goes at the full pace. That is half of the least direct memory that a full store has to spare.
Pacing by the rate at which old versions arise would hurry also where they are few enough not to matter, which is where the slow pace pays.

`SnapshotPaceTest.oldVersionsDoNotPileUpWhileAFullPaceWouldDrainThem` covers it.
