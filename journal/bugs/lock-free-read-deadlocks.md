# lock-free-read-deadlocks

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** a thread in `synchronized (session)` called `map.get`, while another's `computeIfPresent` called a synchronized method of the session. Both hung. So did reads of copy-on-write and skip-list collections.
- **Cause:** these reads take a read lock, which writers hold while they run the program's function.
- **Fix:** a read that has been queued for a second withdraws, asks the stripes for their latest stamps as a rendering does, and reads with no lock. That shows all that was saved before it, and the writer has published nothing yet, so the read is as fresh as under the lock.
- **Test:** `ReadsBesideWritersIT`, and `ReadBesideWriterInOutageIT` with another stripe down.
- **Cost:** such a read takes a second.
- **Wrong guess:** a snapshot, which needs every stripe, so the deadlock lasted as long as any was away.
- **Not chosen:** throwing at the time limit, which fails a program that is right in one JVM; and a new message for reading past a writer, since sounding the stripes already makes that promise.
