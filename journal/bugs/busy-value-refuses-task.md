# A task that reset a busy counter was never saved (fixed in part)

- **Found** by an independent, model-run test of the fix for [atomic-body-drops-read-lock](atomic-body-drops-read-lock.md). See [its first part](busy-value-ends-periodic-task.md).
- **Showed:** a task read a counter, took 0.3 s to report it, and set it to zero. Under traffic every run was refused.
- **Cause:** each repeat met the same race.
- **Fix:** a repeat [reserves](../decisions/reservations.md) the value's lock from its read on.
- **Test:** `RepeatsIT.aTaskThatResetsABusyCounterIsSaved_andLosesNoUpdate`.
- **Cost:** the value's writers, and its readers on other nodes, wait for that repeat. Any other read of volatile state tests one field.
- **Left:** a run that needs over 2.5 s from its read to its write, or resets over twelve busy values. While additions go on, a run must lose them, stop them, or not be saved. Stopping every request for longer is the worse harm. The slow case of this name shows it.
