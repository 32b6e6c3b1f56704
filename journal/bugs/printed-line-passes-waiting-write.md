# A printed line got ahead of a waiting write (fixed in part)

- **Found** by a model's reading of the rules for additions, and shown by an independent, model-run test.
- **Showed:** a block set a volatile field, printed that it had, and worked on for 0.6 s. A node that followed its output read the old value.
- **Cause:** a line for a log saves no addition, or every block that logs would be split.
- **Fix:** before such a line, the thread [reserves](../decisions/reservations.md) the locks of its additions. A reader then waits for the block's save.
- **Test:** `WatchedBlocksIT.aReaderThatFollowsTheLineWaitsForTheAddition`.
- **Cost:** a block that logs after an addition takes that grant at the line, and again at its end if a writer has come between. A block with no addition tests one static field for each line.
- **Left:** a block that computes for over 1 s after its line, since a reader never waits longer for a writer that may be waiting for it. Also a queue, and a value that another thread writes meanwhile. The slow case of this name shows the first.

The first case passes only if the block is saved within the reader's second. With cold JVMs on a crowded machine it failed twice. In a third run, with times printed, the reader waited 989 ms and got the new value.
