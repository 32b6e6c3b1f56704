# A change that a caller had seen refused its run (fixed)

**Found** by a model, in a benchmark on 200 nodes and 4 stripes.

**Showed:** runs of shipped seat sections were refused with `CONFLICT`. A caller that held a session's lock had dated its read of the session before the session's
last change, mostly by 2 to 40 ms, and named no lock that excused it. Each new try carried the same stamp, some for 16 s, and a refusal declines every call of its run.
In place the section succeeded, and the audit passed.

**Cause:** a thread can take a lock behind another local thread's unsaved batch. Its moment shows that batch, and keeps a stamp from before it.
If the moment reads the object again after the save, `Reads.noteIfOlder` dates the read at the moment's stamp. The read is not stale.
In place the node compares the versions, and finds them the same. But a call sends only the stamp, and a lock from before the read excused only the section's own changes.
The simulator reproduces this. The cluster's log fits it, but does not say where a stamp came from.

**Fix:** each write lock that the caller holds excuses changes up to the stamp at which it was handed on. The call lists such a read once more for each of those stamps.
It does so only if the object has changed since the read's stamp, or the node has no good copy.

**Wrong guess:** that a later invalidation, kept in `RecentChanges`, was taken for a missed change. The first fix let every held write lock excuse while the section
had made no call and `Reads.isSimple` held. It did not help on the cluster: a read of an older version is just what makes `isSimple` false.

| Option | Of the test's three cases |
|---|---|
| No fix | None passes |
| Every held lock excuses, in a simple section that has made no call | None passes |
| The same, in any section that has made no call | One passes. A call with no lock held left the mark set for the next section |
| A lock excuses up to its hand-over | All pass |

An excuse with no bound is also unsafe, by reading. A run names the locks of callers that only read, and their stripes do not check those.
So after such a caller's expiry, a run can name a lock that another thread already holds.

**Tests:** `CallRaceScenariosTest.aShippedWriteMayReplaceABatchThatItsThreadTookTheLockBehind`, and `butNotALaterChangeUnderAnotherLock` as its control.
