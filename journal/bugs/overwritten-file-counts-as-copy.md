# A server whose file was replaced still counted as a copy

- **Found by:** a model-run reading of the journal, which had it as a limit.
- **Showed:** after an older copy took the place of a running server's log, its writes and forces still succeeded. So it counted as one of the two disks, without the batches.
- **Cause:** the check that runs each second asked only whether each file's name exists.
- **Options:** comparing inodes misses `cp`, which keeps the inode. Comparing modification times would stop a whole stripe at a `touch`, or on a file system that sets them late.
- **Fix:** `FileSamples` keeps 64 bytes of each file's latest write, and of the latest as of the check before. The check reads them back by the file's name.
- **Cost:** a copy of 64 bytes at each write, and two small reads of each file each second.
- **Not covered:** damage elsewhere in a file. That is a disk's fault, which checksums find when the part is read.
- **Test:** `FileDiskTest.norOnceAnOldCopyHasTakenAFilesPlace`.
