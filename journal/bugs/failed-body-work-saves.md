# Work that a failed atomic body has handed over can save (open)

- **Found** by a model-run reading of the limits in the manual and the journal.
- **A queued `Runnable`** loses its link to the body once that has ended, so a hand-written worker that takes it late saves. A hook at the take would refuse the wrong job of a worker that drains several.
- **Tried in abe35185, and removed:** a hook at each `run` in a class that uses a queue. It refused the late job. But an independent, model-run test of it found two right programs that it refused every time: a reusable job that is run after its entry was cleared from the queue, and an undo list that the body's own thread runs. Nothing tells those runs from the worker's.
- **A task that is handed over after a refusal** saves. The refusal tells the program to repeat the work, and such a repeat makes the same calls as more of the failed body's work would. So any rule refuses a right repeat for good, or lets this save.
- **The exception now says so.** One JVM would keep the job too, along with the writes. OneHeap's own failure becomes `PartlySavedException` or `LaterBatchRefusedException`, after [any call that may set off work](plain-exception-hides-set-off-work.md).
  The program's own exception keeps its class, and gets a suppressed note. That is an `IllegalStateException`: a `HeapException` there would make the blocks around the body drop their writes, and a class of ours could not be stored with a task's failure.
  The test is `RethrownRefusalsIT.soDoesANoteOnTheProgramsOwnException_andTheBlockAroundKeepsItsWrites`.
- **Tests,** expected to fail: `AtomicBodyTasksIT.whatItHasLeftInAnUnsharedQueueSavesNothing` and `FailedBodySubtasksIT.whatIsSubmittedAfterARefusalSavesNothing`.
