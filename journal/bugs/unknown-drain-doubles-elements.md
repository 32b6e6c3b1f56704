# A drain with an unknown outcome leaves its elements in both queues (open)

- **Found** by an independent, model-run test of the core, and seen in 45bfa442 too.
- **Showed:** `local.drainTo(shared)` threw `OutcomeUnknownException` in an outage. Both queues then had the elements.
- **Cause:** `Drain` puts them back after any failure, and that batch is saved once the servers return.
- **Fix:** none was tried. They must be kept aside until the batch is settled, since it may yet be refused.
- **Test,** expected to fail: `FailedDrainsIT.afterAnUnknownOutcomeEachElementIsInOneQueue`.
