# A printed line gets ahead of a waiting write (open)

- **Found** by a model's reading of the rules for additions, and shown by an independent, model-run test.
- **Shows:** a block sets a volatile field, prints that it has, and works on for 0.6 s. A node that follows its output reads the old value.
- **Cause:** a line for a log saves no addition, or every block that logs would be split.
- **Tried:** before such a line, the thread [reserved](../decisions/reservations.md) the locks of its additions, so that a reader waited for the block's save. That is in cff1fcaa2, 7dff37459 and b65046dc2.
- **It fixed only a part,** since a reader never waits over 1 s for a writer that may be waiting for it. A longer block, a queue, and a value with another writer still gave the old value. With cold JVMs on a crowded machine, even the 0.6 s case failed twice. In a third run the reader waited 989 ms and got the new value.
- **Removed,** because it [held up readers](logged-block-stalls-readers.md) in ordinary programs that never look at their log.
- **Test:** the open case of this name.
