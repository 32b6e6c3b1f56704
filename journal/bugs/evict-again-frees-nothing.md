# `evict ID`, run again as it asked, said that the locks were free and freed none (fixed)

- **Found** by a model acting as a tester of the operator's tools. The release has it too.
- **Showed:** with stripe 1 down, the command expired the node on stripe 0 and asked to be run again. The second run exited with 0, and five locks on stripe 1 stayed held.
- **Cause:** the node had joined stripe 0 under a new id. The old one matched no node, and only stripe 0 was asked whether it had expired.
- **Fix:** an expired id also evicts, on the other stripes, the node whose ids have the same first half.
- **Test:** `StripeOperationsIT.anEvictionThatReachedOnlyTheFirstStripeCanBeFinished`.
- **Cost:** the command cannot tell an old incarnation on those stripes from a new one. So repeating a finished eviction evicts the node there again.
