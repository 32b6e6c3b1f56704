# `notifyAll` on a stored value's monitor throws in a snapshot (by design)

- **Found** by an independent, model-run test of recent fixes of monitors.
- **Showed:** it throws `UnlockedWriteException`. In 45bfa442 that monitor was each node's own.
- **Cause:** a signal writes the shared set of waiters, and a snapshot cannot write.
- **Fix:** none. It throws before any harm, and the changelog has the step.
- **Test:** none.
