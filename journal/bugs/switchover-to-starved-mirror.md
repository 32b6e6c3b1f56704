# A switchover to a starved mirror was an outage

**Found** by an independent, model-run test of the suspected bugs.

**Showed.** Both mirrors had had too little processor time for a minute, and `status` had no warning. `switchover` stalled all calls for over 20 s, and said that no server took over.

**Cause.** A mirror counted as in step by what it had copied. The winner must apply its backlog before it serves.

**Fix.** A mirror that would need over a second to apply its log says that it is not fit. It is then not in step, and its status warns. See [counting real work](../decisions/real-work.md).

**Cost.** Such a switchover is refused until the mirror has caught up. A mirror of 0.3.0 does not say that it lags.

**Test.** `SlowMirrorsTest.aMirrorWithABacklogIsNotInStepAndSlowsNoSave`.
