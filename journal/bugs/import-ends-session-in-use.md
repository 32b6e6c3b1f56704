# A repeated import ended a session that was in use

- **Found** by an independent, model-run test of the changes to the starter, on real processes.
- **Showed:** a visitor came one second after the last request to the old store, and filled a cart. The old store then dropped the id, and the next request had no session. Release 0.3.0 kept it, and so did a first visit after two minutes.
- **Cause:** [the fix for logouts](import-revives-logout.md) ends a session unless an access here is on record. None is recorded within a minute of the last, which was the old store's.
- **Fix:** an imported session begins with its slack used up, since its last access is known exactly. So its first access here is recorded.
- **Cost:** that one save. If a job shortens the timeout before any visit, the session can end up to a minute early. A change by `withLock` is no access, so it does not keep the session.
- **Test:** `ImportIT.sessionsKeepTheirIdsTimesAndLogins_andARepeatUndoesNothing`.
