# An import left out carts that `setAttribute` takes

**Found by** an independent, model-run test of the connectors.

**How it showed.** A cart with a concurrent queue or key set, or with a `Map.of` that led to a list, was refused. The guide's filter dropped that result, so the visitor got an empty session.

**The cause.** The import rebuilt those by the rules for copies, as classes that cannot be shared.

**The fix.** It rebuilds each as its own kind, in woven code. That covers the concurrent queues, the synchronized and sorted views, entries, references, locks and semaphores too. The guide's filter fails a request whose session is refused.

**The cost.** None was measured.

**The test.** `ImportIT.sessionsKeepTheirIdsTimesAndLogins_andARepeatUndoesNothing`. The case passed, and was deleted.
