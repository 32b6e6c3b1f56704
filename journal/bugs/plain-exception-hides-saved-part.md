# A task's exception said that nothing was saved, as it left a block that had saved (fixed)

- **Found** by a model acting as a tester, with a record of clients' requests.
- **Showed:** a block debited an account and then ran a parallel stream, while a stripe was frozen. The stream rethrew a fork's plain `HeapUnavailableException`, so the program repeated the block, and 5 of 32 orders were paid twice.
- **Cause:** the class was chosen where the exception was made, by that thread's section alone. A snapshot that gave up did not ask at all. A task's save was not counted for a parent that was in `wait`.
- **Fix:** as one of OneHeap's exceptions unwinds a block's last lock, it is replaced by the class that tells of the saved part. The snapshot asks. A block that waits after it has started a task counts as partly saved, since the wait ends their link; counting the task's saves through that link was tried, and missed them.
- **Test:** `RethrownRefusalsIT`.
- **Broken by a second model,** and mended. The first fix replaced any exception that wrapped OneHeap's, the program's own too (`own-exception-is-replaced`). Now that stays, with the truth as a suppressed one, and a future's wrapper keeps its class.
  An outermost atomic body did not tell of its tasks' saves. And in the named packages `catch (RuntimeException e) { lock.unlock(); throw e; }` was never seen as unwinding at all, since a guard for shipping hid the clause's start.
- **Broken by a third model,** and mended: that also dropped the repair of a clause which names OneHeap's exception (`handled-refusal-drops-repair`), so such a clause no longer counts. Clauses of other shapes keep the writes, as any that catches the exception does (`rethrow-shapes-save-half`); the manual gives the rule.
- **Left:** `late-fork-saves-after-plain-exception`. **Cost:** none.
