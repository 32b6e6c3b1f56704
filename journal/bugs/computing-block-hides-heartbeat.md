# A block's heartbeat is not seen while it computes (open)

- **Found** by an independent, model-run test of the fix for [stall-splits-block](stall-splits-block.md), on real processes.
- **Showed:** a loop under a lock wrote the time to a volatile field, and computed. After 8 s another thread still read zero. On 0.3.0 it read a time.
- **Cause:** the time between two additions no longer counts towards saving them.
- **Not fixed:** a block that dates each of many receipts looks the same, and counting that time would split it, so that a crash could leave half of it. Saving only where one field is all that waits would still leave a block's progress without its later result. A late heartbeat is the lesser harm.
- **Test:** the slow case of this name.
