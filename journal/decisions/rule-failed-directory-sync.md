# A failed sync of the data directory is final

**Problem.** `Segments` renamed a log file into place, and repeated the directory's sync until one succeeded. A system may report a failed write once and mark its pages clean,
so the second sync proves nothing. Records could then count as saved in a file whose name a power loss would take back. This was found by reading, and never seen in a run.

| Option | Verdict |
|---|---|
| Rename again before each sync, as the log writes again before each force | Snapshots and the identity sync the same directory from other threads, and only one caller hears of the failure. Each would have to redo the others' renames |
| `FileDirectory` remembers the failure, and fails every later force | Chosen. It covers every caller, and the stripe goes on without that server |

A directory that cannot be opened, as when descriptors run out, has lost nothing, so that is still tried again.

**What remains.** A restarted process cannot learn of the failure, and the host's cache may still show names that the disk lacks. So the message says to mount the disk again.
If nobody does and the power fails, that is one rolled-back disk, which a stripe of three survives.

**Test.** `FileDiskTest.nothingCountsAsForcedOnceASyncOfTheDirectoryHasFailed`.
