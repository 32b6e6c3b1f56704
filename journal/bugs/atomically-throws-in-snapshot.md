# `atomically` on a read-write lock threw inside a snapshot

- **Found** by an independent, model-run test of the node. A getter threw `IllegalMonitorStateException` when a snapshot called it.
- **Cause:** `LockOperations.atomically` noted the writers' gate on a hold, which a snapshot never takes.
- **Fix:** a snapshot skips that step.
- **Test:** the case `verification/cases/fixed/atomically-throws-in-snapshot`.
- **Cost:** none known.
- **Not changed:** `fencingToken` throws for a lock that was taken inside a snapshot, since that keeps nobody out. Its message now says so.
