# A refusal that unwound a library's `finally` saved half of the block

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** a debit, a refused store and no credit, under a library's `with(lock, work)` or in `synchronizedMap.compute`. The debit was saved.
- **Cause:** only the program's own handlers told the runtime that a refusal was unwinding them. Libraries did not, nor did three releases in the runtime: a synchronized wrapper's, an atomic's turn and a queue's lock.
- **Fix:** `UnwindingWeaver` runs on every library method with a catch-all handler or an `unlock`, and those three releases go through `Unwinding`. A catch clause that unlocks and throws again counts as a `finally`.
- **Not taken:** marking the thread where the refusal is thrown. Nothing could clear the mark when the JDK catches it. Counting every catch clause that throws would leave the mark set whenever a helper does the throwing.
- **Test:** `HelperLocksIT`. **Cost:** more library methods are woven at the start, and each looks up the thread's explicit locks twice once the node has taken one.

## A refusal that the JDK catches: fixed

- **Showed:** `thenAccept(transfer).whenComplete((result, e) -> lock.unlock())` saved the debit. So did a `FutureTask` that ran inside a block, and a pool that unlocks in `afterExecute`, a thread's handler of uncaught exceptions, and `onClose` inside `flatMap`.
- **Fix:** `FutureWeaver` hooks the catch clauses of the JDK's futures and pools. A refusal that they catch on a thread with drafts stays noted, and fails the release. The note goes when the program has seen it: `get` or `join` throws it, or the function of `handle` or `exceptionally` returns.
- **Wrong guesses:** that one note would do, though a second refusal that the program handles then excused the first. And that a refusal is always a cause: a try-with-resources may only suppress it.
- **Decided:** an unlock *inside* such a function saves nothing, since programs use `handle` as a `finally`. A library's catch clause that does not throw again counts as the program's own. Otherwise a test's `assertThrows` under a lock would fail the section.
- **A `SubmissionPublisher`** with a direct executor saved the debit too. Its catch clause first counted as the program's own, but with `consume` no code of the program's sees the refusal. It is now hooked like a future's, and `onError` counts as `whenComplete` does.
- **Test:** `FutureLocksIT`, `HelperLocksIT`. **Cost:** three more JDK classes are rewritten at the start, and those of `flatMap` as the node joins. A program that only asks `isCompletedExceptionally` and goes on is now refused.
