# A server was safe to stop beside a mirror a minute behind (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** the probe said yes. Once that server was stopped, a release threw.
- **Cause:** a mirror was in step if it was within 8 MiB, however old those were.
- **Fix:** the active also demands that it has all that was saved one to two seconds ago, for the metric, a switchover and a hand-back. A slow active still hands over by the looser test. The probe also waits up to a second for each server to have what is saved now.
- **Test:** the case of this name.
- **Cost:** a switchover to a lagging mirror is refused.
- **A first try** (8f9ff2ac) kept the time in each mirror's stream, and took a new stream for a lagging one. `LayoutTest` showed a switchover refused just after an election. The active now samples its own saved position.
