# lock-left-by-lack-of-memory

**Found** by a model while fixing or testing other bugs.

**Showed.** `OutOfMemoryIT` failed after the fix of `refusal-through-helper-saves-half`: a queue's read lock stayed held.

**Cause.** That fix passed a release and a body as lambdas, which were allocated after the lock had been taken.

**Fix.** All three callers of `Unwinding.releasing` make them first.

**Test.** `OutOfMemoryIT.theThreadIsSoundOrTheNodeLeaves`.
