# A server ended if its overflow file met a full disk (fixed)

- **Found by:** an independent, model-run test of the core.
- **Showed:** all objects of a nearly full store changed during a snapshot, with 60 MB of disk left. One server ended, and then two, which stopped the stripe until they were restarted. Nothing was lost.
- **Cause:** `DirectMemory` passed on its failure to map the file, and would have repeated it for good.
- **Fix:** a store that can get no slab gives up its snapshot, which frees the old versions. It does so whether an old version or a live object needs the slab. The file gives back what it could not use, and is tried afresh each time.
- **Cost:** a backup fails then, as on any full disk. A server still ends if its live objects alone fit neither its memory nor its disk, which takes a `--capacity` far below its data.
- **Test:** `SnapshotRoomTest`.
- **Tried since:** whether the log then stays uncut. With 200 MB in a store of 256 MB, all of it changing, a snapshot failed only once the disk was full, and `status` warned. With room again, the next one finished within 6 s. The overflow file was not shown to be in use in that run.
