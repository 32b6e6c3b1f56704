# Work that a failed atomic body has handed over can save (partly fixed)

- **Found** by a model-run reading of the limits in the manual and the journal.
- **A queued `Runnable`** lost its link to the body once that had ended, so a hand-written worker that took it late saved.
- **Fix:** in a class that uses a queue, each `Runnable.run` and `Callable.call` has a hook, which gives that one run the body's fate. Doing so at the take would refuse the wrong job of a worker that drains several.
- **Cost:** a look-up at each such call. If the task is null, the exception names the hook and not the variable.
- **Left:** a job that is run by a method reference, a library or another class. And one instance that is queued again: a program may have taken it back out unseen, so counting its runs would refuse a right job.
- **A task that is handed over after a refusal** saves. The refusal tells the program to repeat the work, and such a repeat makes the same calls as more of the failed body's work would. So any rule refuses a right repeat for good, or lets this save.
- **Tests:** `QueuedWorkIT` and `AtomicBodyTasksIT.whatItHasLeftInAnUnsharedQueueSavesNothing`. Expected to fail: `QueuedWorkIT.aJobThatIsUsedAgainIsRefusedOnceForEachFailedBody` and `FailedBodySubtasksIT.whatIsSubmittedAfterARefusalSavesNothing`.
