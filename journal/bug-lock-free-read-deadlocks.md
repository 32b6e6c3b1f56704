# lock-free-read-deadlocks

Fixed while every stripe is serving. With one away, the read goes on waiting until it is back.

- **Showed:** a thread in `synchronized (session)` called `map.get`, while another's `computeIfPresent` called a synchronized method of the session. Both hung. So did reads of copy-on-write and skip-list collections.
- **Cause:** these reads take a read lock, which writers hold while they run the program's function.
- **Fix:** a read that has been queued for a second withdraws, and reads in a snapshot. That shows all that was saved before it, and the writer has published nothing yet, so the read is as fresh as under the lock.
- **Test:** `ReadsBesideWritersIT`.
- **Cost:** such a read takes a second.
- **Not chosen:** throwing at the time limit, which fails a program that is right in one JVM; and a new message for reading past a writer, since a snapshot already makes that promise.
