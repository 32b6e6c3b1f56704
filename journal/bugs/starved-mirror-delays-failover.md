# One starved mirror makes a failover an outage

**Open.** Found by an independent, model-run test of the servers. Release 0.3.0 has it too.

**Shows.** One mirror shares a core with six busy loops, and the other keeps up. After 30 to 45 s of load, the starved one lacks well over 100 MB of log. If the active dies then, nothing serves for over 30 s, and busy threads get `OutcomeUnknownException`.

**Cause.** A new view starts only once a mirror has forced its marker, and the starved one is the only mirror left. [The fix for slow mirrors](lagging-mirrors-slow-failover.md) slows saves only if both lag, so nothing bounds what one has yet to copy.

**Test.** `verification/cases/slow/starved-mirror-delays-failover`, which is expected to fail.

Run once since, unchanged, the case passed. So it does not reliably show this bug.
