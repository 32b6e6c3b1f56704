# A read lock's try failed for a writer that only waited

- **Found by:** an independent, model-run check of clients' records.
- **Showed:** beside a reader and a waiting writer, every `readLock().tryLock()` was false, and `isWriteLocked()` true. Beside a polling writer, one in six.
- **Cause:** a queued writer counted as a holder, and a probe did not say which mode it tried.
- **Fix:** such a try goes to the front of its node's queue, and joins the readers that are inside. From level 4 on it sends a reader's probe. The stripe then grants ahead of its queue, and recalls that grant at once. A node that has the write grant, with only readers inside, lowers it.
- **Not chosen:** having the servers and the holder remember such a probe. A writer can enter later, so the asker repeats it on each tick.
- **Cost:** as in the JDK, readers that only ever try can keep a writer out. So can `tryLock(0, …)` on a lock that is not fair. Below level 4 a try still fails behind a writer if its own node has no reader inside.
- **Test:** `TryScenariosTest.aReaderPassesAWriterThatWaits`.
