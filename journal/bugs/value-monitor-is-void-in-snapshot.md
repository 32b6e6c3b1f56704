# A stored `UUID`'s monitor kept nobody out in a snapshot

- **Found by:** an independent, model-run test of the numbering of new strings, as a lead. The fix of [value-monitor-is-local](value-monitor-is-local.md) caused it.
- **Showed:** threads in snapshots lost updates to an unshared count under that monitor.
- **Cause:** the monitor became a shared lock, and a snapshot takes none. That suits an object's lock, which guards what the snapshot shows. A value never changes, so its monitor guards something else.
- **Fix:** in a snapshot, a second strand holds the value's lock for the thread. The JVM's monitor would not do, since threads outside snapshots do not hold it.
- **Cost:** a snapshot waits for such a lock.
- **Test:** `ValueMonitorsIT.aSnapshotStillTakesTheMonitor`.
