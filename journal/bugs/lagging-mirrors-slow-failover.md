# Starved mirrors made a failover an outage

**Found** by an independent, model-run test under load.

**Showed.** After 90 s in which both mirrors had less processor time than the active, a failover took 32 s, and every busy thread got `OutcomeUnknownException`.

**Cause.** A mirror confirmed whatever it had forced. Forcing is cheap, so its unapplied log grew without a bound.

**Fix.** With a backlog of over half a second, a mirror confirms new blocks at half the pace at which it applies them. If only one mirror lags, the active keeps its log behind the other's, so that the other wins. See [counting real work](../decisions/real-work.md).

**Cost.** A stripe now saves no faster than its better mirror applies. If the quick mirror fails while the other has a backlog, saves go at half of that one's pace until the backlog is gone.

**Test.** `SlowMirrorsTest`.
