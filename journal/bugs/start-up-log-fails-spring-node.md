# A Spring node failed to start under traffic (its cause is removed)

- **Found** by an independent, model-run test of the fix of [singleton-monitor-two-nodes](singleton-monitor-two-nodes.md).
- **Showed:** a `@PostConstruct` printed a live counter, and its unrelated `put` 400 ms later was refused. It was never released.
- **Cause:** by reading, Spring's lock on its singletons counted as an unshared lock, and one initialization under it marked the field for good.
- **Fix:** the check of 44777fa8 is removed.
- **Test:** `LocalLockIT.aWriteThatRestsOnASettingIsNotRefusedAsThatChanges` covers the kind. No test has this program.
- **Cost:** that bug is as open as before.
