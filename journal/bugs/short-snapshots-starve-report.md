# Short snapshots starved a long one (fixed)

- **Found by:** an independent, model-run test under load.
- **Showed:** a report of 20 s, beside a busy writer and snapshots of 20 ms, started five times and threw.
- **Cause:** old versions were freed only in order of age. So those of the short snapshots stayed behind the report's, until they filled the room and the report was let go.
- **Fix:** a version goes with the last snapshot that can read it. See [the decision](../decisions/rule-past-in-slices.md).
- **Cost:** none was seen. If snapshots that are all still open need more than the room, the oldest is let go, as the manual says.
- **Test:** `OpenSnapshotsTest`, `PastWorkTest.shortSnapshotsLeaveALongOneItsVersions`.
