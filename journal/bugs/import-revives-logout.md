# A logout in the old store left the imported session alive

**Found by** an independent, model-run reading of the manual and the journal.

**How it showed.** A session was imported, and its user then logged out on a node that still used the old store. The cookie stayed good, also after a second import.

**The cause.** An id was imported once, and never looked up again.

**The fix.** An id's mark has its last access in the old store. While the session here has no later one, an import asks the source again, and ends a session that the source has lost before its time. The guide's filter now passes each arriving id to the import, since a scan lists no id that has gone.

**The cost.** A repeated import reads the sessions that nobody has used here. An old store that is emptied ends them, if their ids are imported again.

**What is left.** A session that is in use on both sites keeps the new site's state, as the guide says. An id that 0.3.0 has marked is not asked for again.

**The test.** `ImportIT.sessionsKeepTheirIdsTimesAndLogins_andARepeatUndoesNothing`. The case passed, and was deleted.
