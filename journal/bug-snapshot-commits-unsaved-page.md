# A page that was written in a snapshot confirmed an unsaved change (fixed)

- **Found** by a model acting as a tester of the clients. The release has it too.
- **Showed:** a controller changed its session, and wrote its page in `heap.snapshot`. The client had a whole 200, the node was killed, and the change was lost. With a changed copy or a new session, the request was a 500.
- **Cause:** a request saves by leaving a spare lock. That does nothing in a snapshot or in `atomically`, and the gate took it for a save.
- **Fix:** there, output is [held back](bug-long-page-shows-half-batch.md) while the request has unsaved changes. If it has a flush, the request saves and sends it as the block ends. Beyond 16 MiB the write throws, and names the remedy.
- **Test:** `ContainersIT.aFlushInABlockWaitsForItsEnd_andForTheSave`.
- **Cost:** one read of a thread-local at the end of each snapshot and each `atomically`.
