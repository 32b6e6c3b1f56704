# In an outage, local monitors blocked for 30 s

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** While one thread stored an object with a lock field, a new thread's `synchronized` on a local object took 29 s.
- **Cause:** The sharer waited for its lease, to take the new objects' locks, under the JVM-wide sharing lock. Each thread's first monitor needs that lock.
- **Fix:** `InheritedMonitor.Reserve` takes those locks before the sharing lock, and leaves them after it. If a class gets its first monitor in between, the sharing starts again.
- **The same for an explicit lock** that was held as it was shared: its `Handover` is now prepared before the sharing lock too. Only a lock that a thread takes in the instant between the two is still taken under it.
- **Test:** `SharingMomentIT`.
