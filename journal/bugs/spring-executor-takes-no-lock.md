# A task on Spring's executor took no lock

- **Found by:** a model-run review of the design.
- **Showed:** two nodes sold the last seat, in a task that a synchronized method awaited.
- **Cause:** hand-overs were a list of calls on classes of `java.util`.
- **Fix:** the list is gone. `TaskHooks` sees every hand-over, and `HandOvers` leaves out a library's own upkeep. See [the rule](../decisions/rule-named-monitors.md).
- **Cost:** a block that only starts a task or a thread takes the lock too, and so waits in an outage.
- **Test:** `LateMonitorsIT`, with the uses `executor` and `thread`.
