# A rendering of several busy locks runs many times (open)

- **Found** by the model-run check of the promises. A rendering of four busy locks took 48 s on starved cores.
- **Cause:** each lock ends the moment that another began, and each run queues for them all.
- **Tried:** a second run as a snapshot, which [printed half of a block](sealed-rendering-splits.md). Fewer runs would only split more renderings.
- **Test,** expected to fail: `ExposedBlocksIT.itRunsNoMoreOftenBesideTwoBusyLocksThanBesideOne`.
