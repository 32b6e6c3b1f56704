# A periodic task that resets a busy counter ends (open)

- **Found** by an independent, model-run test of the fix for [atomic-body-drops-read-lock](atomic-body-drops-read-lock.md), on real processes.
- **Showed:** a task read a counter, took 0.1 s to report it, and set it to zero. Under traffic it was refused 13 times, and never ran again. On 0.3.0 it went on, and lost the additions in between.
- **Cause:** a run is an atomic body, and is refused where it would overwrite a change.
- **Not fixed:** by reasoning, each way out is worse. Saving the run loses updates. Repeating it for ever repeats its mails. Taking the value's lock at the read can deadlock with a writer that holds a monitor which the task needs. The exception names the remedy.
- **Test:** the slow case of this name.
