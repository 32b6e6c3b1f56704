# `recover` said nothing of a damaged log once its server had been started (fixed)

- **Found** by a model acting as a tester of the operator's tools.
- **Showed:** 77 of 400 confirmed entries were left, and the report was that of a sound survivor.
- **Cause:** a start that finds the log short erases the note of how far it went. The report looked only at that note.
- **Fix:** it also says so if the disk is not trusted, as after such a start or halfway through a catch-up.
- **Test:** `RecoveryTest.theOperatorIsToldIfTheSurvivorHadFoundItsLogDamaged`.
