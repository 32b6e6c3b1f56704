# A section's second stream still deadlocked (fixed)

- **Found** by an independent, model-run test of the core, in the fix of [inner-lock-print-deadlock](inner-lock-print-deadlock.md).
- **Showed:** a hot lock hung if the stream's holder was in `printStackTrace`, or waited for the inner lock through a third thread.
- **Cause:** `BlockedPrinters` let only those threads pass whose stacks looked as if they held a stream.
- **Fix:** no guess is needed for progress now. Once a printer has been blocked for 1 s, any thread may pass it. A thread with a shared lock, or in `printStackTrace`, passes as early as the others did.
  Letting all pass at once would be simpler, but any slow console would then mix up the lines.
- **Test:** `TwoStreamsIT.soDoesAThreadThatItWaitsFor`.
- **Cost:** a line can lose its order while its stream is held for 1 s, or for 50 ms if the next thread holds another lock.
