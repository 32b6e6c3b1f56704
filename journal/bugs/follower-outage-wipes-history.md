# An outage during a snapshot's copy deleted an archive's history (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** a follower that was paused while it copied a snapshot dropped all older chapters, and then ended.
- **Cause:** it did not ask whether the log fitted while a copy was under way.
- **Fix:** a backlog may then take half of the room that is left. A larger one is skipped, and the snapshots are copied again. The usual test was not reused, since it would allow a third as much log during a sound copy.
- **Test:** `ArchiveTest.aBacklogDuringACopyMustLeaveRoomForAnotherCopy`. It covers the rule, and not the follower's use of it.
- **Cost:** the skipped time has no moments.
