# A block read the clock before it had its monitor's lock

- **Found by:** an independent, model-run test of the client.
- **Showed:** 134 of 9,424 postings were stamped before the one that they followed.
- **Cause:** the shared lock came only at the first use of shared data.
- **Fix:** a statement that may use shared data afterwards takes the lock before it reads a clock. See [the rule](../decisions/rule-named-monitors.md).
- **Cost:** such a block takes the lock even on a call that then uses nothing shared. If the code does not show the use, the node learns from the first, and that one reading may still be early.
- **Test:** `MonitorOrderIT`. Its `alsoBeforeACallbacksFirstUse` is expected to fail.
