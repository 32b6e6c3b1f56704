# A block on a string wrote to a root that another had removed

- **Found by:** an independent, model-run test of the client.
- **Showed:** 71 of 2,937 items were added to carts that had been checked out.
- **Cause:** the hook for the first use lay on the thread's own strand, and `heap.root` reads on another. So did permits and `isLocked`.
- **Fix:** `Node.newStrand` runs the hook. OneHeap's own records, such as the table of types, use `newOwnStrand`. See [the rule](../decisions/rule-named-monitors.md).
- **Cost:** a block that only names a root now takes the lock.
- **Test:** `LateMonitorsIT`, with the uses `root`, `permits` and `is locked`.
