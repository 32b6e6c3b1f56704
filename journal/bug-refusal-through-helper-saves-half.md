# A refusal that unwound a library's `finally` saved half of the block

- **Showed:** a debit, a refused store and no credit, under a library's `with(lock, work)` or in `synchronizedMap.compute`. The debit was saved.
- **Cause:** only the program's own handlers told the runtime that a refusal was unwinding them. Libraries did not, nor did three releases in the runtime: a synchronized wrapper's, an atomic's turn and a queue's lock.
- **Fix:** `UnwindingWeaver` runs on every library method with a catch-all handler or an `unlock`, and those three releases go through `Unwinding`. A catch clause that unlocks and throws again counts as a `finally`.
- **Not taken:** marking the thread where the refusal is thrown. Nothing could clear the mark when the JDK catches it. Counting every catch clause that throws would leave the mark set whenever a helper does the throwing.
- **Left:** a refusal that the JDK catches before the unlock, as in `whenComplete((result, e) -> lock.unlock())`, counts as caught.
- **Test:** `HelperLocksIT`. **Cost:** more library methods are woven at the start, and each looks up the thread's explicit locks twice once the node has taken one.
