# Work that a failed atomic body has handed over can save (open)

- **Found** by a model-run reading of the limits in the manual and the journal.
- **A queued `Runnable`** loses its link to the body once that has ended, so a hand-written worker that takes it late saves. A hook at the take would refuse the wrong job of a worker that drains several.
- **Tried in abe35185, and removed:** a hook at each `run` in a class that uses a queue. It refused the late job. But an independent, model-run test of it found two right programs that it refused every time: a reusable job that is run after its entry was cleared from the queue, and an undo list that the body's own thread runs. Nothing tells those runs from the worker's.
- **A task that is handed over after a refusal** saves. The refusal tells the program to repeat the work, and such a repeat makes the same calls as more of the failed body's work would. So any rule refuses a right repeat for good, or lets this save.
- **Tests,** expected to fail: `AtomicBodyTasksIT.whatItHasLeftInAnUnsharedQueueSavesNothing` and `FailedBodySubtasksIT.whatIsSubmittedAfterARefusalSavesNothing`.
