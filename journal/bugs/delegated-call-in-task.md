# delegated-call-in-task: fixed

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed:** a task called a `@Delegated` method, whose body missed the writes of the task's parent.

**Cause:** delegation had its own, shorter list of the states in which a call must stay on its thread.

**Fix:** both kinds of call ask `Strand.mayCallElsewhere`. **Test:** `CallersContextIT`.

**Cost:** a delegated call from a task, or from a section that has tasks, moves the lock.
