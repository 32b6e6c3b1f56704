# A directory that was emptied under its server still counted as a copy (fixed)

- **Found** by a model acting as a tester of the operator's tools.
- **Showed:** after `rm` of all of a running mirror's files, `status` had no warning, and `safe-to-stop` said yes for the active.
- **Cause:** the server wrote to files that it held open, and those writes succeed.
- **Fix:** the check of free space, each second, also looks for the files that the server has opened. Once one is gone, every force fails as on a broken disk, the status names the file, and the disk has no room.
- **Test:** `FileDiskTest.nothingCountsAsForcedOnceAFileWasDeletedByAnother`, and `DiskIT.aMirrorWhoseFilesAreDeletedIsNoCopyUntilItHasRestarted`.
- **Cost:** one `stat` a file each second. The server needs a restart. With files deleted on two servers the stripe stops saving, where it used to confirm changes that one disk or none held.
- **Limit:** a file that is replaced or overwritten between two checks is not noticed until it is read.
