# A node with an older JDK failed a task for good (fixed)

- **Found** by an independent, model-run test on real processes.
- **Showed:** a task held a time in a zone that only the newer JDK had. An old node got the task, and saved a `ZoneRulesException` as its result.
- **Cause:** the JDK's exception left the reading of the stored value as it was, so the task was blamed.
- **Fix:** whatever fails as a stored value or a time zone is made again is a refusal of this node's version, so the node leaves the task to others. That covers registered values too.
- **Test:** `TasksInDeploysIT.soItDoesWithATaskWhoseTimeZoneItLacks`.
- **Cost:** a task with a value that no node can read fails after an hour, and not at once. A registered parser's exception is now the cause of an `UnshareableException`.
