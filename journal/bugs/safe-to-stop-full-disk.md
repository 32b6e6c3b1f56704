# `safe-to-stop` said yes while another server's disk was full (fixed)

- **Found** by a model acting as a tester of the operator's tools, from reading.
- **Showed:** with one mirror on a full tmpfs, the probe passed for another server.
- **Cause:** the log's files are made ahead, so the mirror stays in step until the last one ends.
- **Fix:** each of the other two must have room for one more log file, 16 MiB.
- **Test:** `FullDiskIT.noServerIsSafeToStopWhileAnothersDiskIsFull`.
- **Cost:** none.
