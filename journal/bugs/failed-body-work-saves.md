# Work that a failed atomic body has handed over can save (open)

- **Found** by a model-run reading of the limits in the manual and the journal.
- **A queued `Runnable`** loses its link to the body once that has ended, so a hand-written worker that takes it late saves. Keeping the link has not been tried. The hook is at the take and not at the run, so a worker that drains several items would be refused for the wrong one.
- **A task that is handed over after a refusal** saves. The refusal tells the program to repeat the work, and such a repeat makes the same calls as more of the failed body's work would. So any rule refuses a right repeat for good, or lets this save.
- **Tests,** expected to fail: `AtomicBodyTasksIT.whatItHasLeftInAnUnsharedQueueSavesNothing` and `FailedBodySubtasksIT.whatIsSubmittedAfterARefusalSavesNothing`.
