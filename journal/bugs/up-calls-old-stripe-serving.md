# `up` called a heap serving though a stripe was on older directories (fixed)

- **Found** by a model acting as a tester of the operator's tools.
- **Cause:** it checked that the stripes were of one heap, but not what `status` also checks, that none lacks data.
- **Fix:** it checks both, and fails with the same message.
- **Test:** `StripeSetupIT.statusFailsForAStripeOnAnOlderDirectory_untilTheLossIsAccepted`.
