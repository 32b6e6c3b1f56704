# A block read the clock before it had its monitor's lock

- **Found by:** an independent, model-run test of the client.
- **Showed:** 134 of 9,424 postings were stamped before the one that they followed.
- **Cause:** the shared lock came only at the first use of shared data.
- **Fix:** a statement that may use shared data afterwards takes the lock before it reads a clock. See [the rule](../decisions/rule-named-monitors.md).
- **Cost:** such a block takes the lock even on a call that then uses nothing shared. If the code does not show the use, the node learns from the first, and that one reading may still be early.
- **Test:** `MonitorOrderIT`. Its `alsoBeforeACallbacksFirstUse` is expected to fail.

## Why the first use stays

Take `synchronized (this) { long now = clock(); callback.run(); }`, before its statement has ever used shared data on this node. Let the callback branch on its input, and use shared data on one branch.
Up to the clock's reading, a run that will take that branch and one that will not are the same run. The reading cannot be taken back, since the program has it.

- To wait for the lock there makes the local run wait for other nodes, and stop in an outage. That is every local cache with a loader and an expiry, and every local block that logs.
- Not to wait gives the other run an old reading.

No rule serves both, and deciding which will follow is deciding what an arbitrary program does. So the node waits wherever the code or its own history shows a later use. More reading of code could narrow what is left, but not end it.
The same holds with an inner lock in place of the clock, where the late wait [throws](string-monitor-deadlocks-logger.md) instead of hanging.
