# Two simulated runs got an exception that the checker cannot explain (open)

- **Found** by the simulator at 4b3f036f, in 2 of 6,000 fresh seeds (`--stripes 1,2,3,4 --from 5310900010000`). Both broke `NO_FAILURE_WITHOUT_CAUSE`.
- **5310900010084,** on one stripe: `OutcomeUnknownException`, since the lease had expired too long ago.
- **5310900010656:** `HeapUnavailableException`, since the call's moment had opened while a stripe was away.
- **Cause:** not examined yet. The product or the checker may be wrong.
- **Test:** none yet, but for replaying those seeds.
