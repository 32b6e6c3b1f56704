# `notify` and `wait` by a handle reached the JVM's own monitor

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** `IllegalMonitorStateException` inside `synchronized (shared)`.
- **Cause:** only direct calls were sent to `Monitors`.
- **Fix:** a handle to these methods, or to `Thread.holdsLock`, leads to the same hooks. A call by reflection on a shared object is refused by name.
- **Test:** `PastTheWeavingIT`. **Cost:** none.
