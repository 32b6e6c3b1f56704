# Threads that wrote their own elements of one list stalled or threw

Fixed. Found by a model acting as a tester of client programs.

- **Showed:** four threads each changed one element of a list, under a lock for each row. With a node's counter in the block they made 308 sales in 8 s, not 8,506. With a flag they made 4, and the rest threw.
- **Cause:** a read of a collection counted as a read of all its slots. So each thread waited for the others' drafts, and [then became their task](unrelated-flag-shows-half-block.md).
- **Fix:** `get`, `set` and `put`, and all that is built on them, name the one slot that they use. `size` and `containsKey` name none. Only a draft that changes the size stands for every slot, and such a draft races with any reader in one JVM too.
- **Missed at first,** as a tester showed: a `LinkedHashMap` and `computeIfAbsent` still read every slot.
- **Cost:** a task, or a thread that has heard of a block, reads a drafted collection twice. Nothing changes for other reads.
- **Test:** `ElementsIT`.
