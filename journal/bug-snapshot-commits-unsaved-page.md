# A page that was written in a snapshot confirmed an unsaved change (open)

- **Found** by a model acting as a tester of the clients. The release has it too.
- **Showed:** a controller changed its session, and wrote its page in `heap.snapshot`. The client had a whole 200, the node was killed, and the change was lost. With a changed copy or a new session, the request was a 500.
- **Cause:** a request saves by leaving a spare lock. That does nothing in a snapshot or in `atomically`, and the gate took it for a save.
- **Tried, and undone:** [holding the output back](bug-long-page-shows-half-batch.md). It ended this bug, and made worse ones.
- **Test:** `ContainersIT.aFlushInABlockWaitsForItsEnd_andForTheSave`, which is expected to fail.
