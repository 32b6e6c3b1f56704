# A periodic task that reset a busy counter ended (fixed in part)

- **Found** by an independent, model-run test of the fix for [atomic-body-drops-read-lock](atomic-body-drops-read-lock.md), on real processes.
- **Showed:** a task read a counter, took 0.1 s to report it, and set it to zero. Under traffic it was refused 13 times, and never ran again. On 0.3.0 it went on, and lost the additions in between.
- **Cause:** a run is an atomic body, and is refused where it would overwrite a change. The 13th refusal was saved as the task's failure.
- **Fix:** a periodic task logs that refusal, and is filed for its next run.
- **Test:** `RepeatsIT.aPeriodicTaskOutlivesItsRefusals_andLosesNoUpdate`.
- **Cost:** a periodic task that is always refused, as for a limit, does its outside work 13 times for each period.
- **Left:** no run was saved while the value stayed busy. See [busy-value-refuses-task](busy-value-refuses-task.md).
