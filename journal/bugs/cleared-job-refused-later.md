# A reusable job was refused after its entry had been cleared (its cause is removed)

- **Found** by an independent, model-run test of recent fixes of tasks.
- **Showed:** a failed atomic body had queued the job. A later direct run threw `BatchRefusedException`, and so did an undo list. It was never released.
- **Cause:** abe35185 gave the body's fate to any run of that instance.
- **Fix:** 43e63712 removes that change. See [failed-body-work-saves](failed-body-work-saves.md).
- **Test:** none of its own.
