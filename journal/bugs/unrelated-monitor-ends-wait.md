# A told thread read an old value if the block was waiting for any monitor (fixed)

- **Found** by a model that reviewed the tests. `OrderingsIT` failed once in three runs on three cores.
- **Cause:** a reader's wait ends once the block waits for it. A block that was blocked on any monitor counted, if the reader held any unshared lock.
- **Fix:** the JVM says who owns that monitor.
- **Not chosen:** dropping the rule, which would cost a second at each real meeting.
- **Cost:** that second is lost all the same if the block is on a virtual thread, or the runtime lacks `java.management`.
- **Test:** `OrderingsIT.soDoesOneWithALockOfItsOwnWhileTheWriterWaitsForAnother`.
