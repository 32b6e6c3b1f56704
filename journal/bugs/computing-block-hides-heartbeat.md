# A block's heartbeat is not seen while it computes (fixed in part)

- **Found** by an independent, model-run test of the fix for [stall-splits-block](stall-splits-block.md), on real processes.
- **Showed:** a loop under a lock wrote the time to a volatile field, and computed. After 8 s another thread still read zero. On 0.3.0 it read a time.
- **Cause:** the time between two additions no longer counts towards saving them.
- **Fix:** a block that keeps overwriting one waiting write saves every 2 s. So does one that keeps adding to one value, and makes no plain write. The time is that of [the clock for deadlocks](../decisions/rule-deadlock-clock.md), so no pause or fault counts.
- **Test:** `WatchedBlocksIT.aBlockThatOnlyComputesShowsItsHeartbeatAndItsCount`.
- **Cost:** a look at the time for each block that has additions, and a small map if two share a lock. A block that runs for over 2 s and sets one field in each round is split, as on 0.3.0.
- **Left:** a loop that makes plain writes and counts them still hides its count. It is the same program as a long run of transfers, each with an increment between its debit and its credit. Showing that count would let a crash lose money. The slow case of this name shows it.
