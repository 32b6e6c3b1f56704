# `recover` took a removed stripe for its successor (fixed)

- **Found by:** an independent, model-run test of the operator's tools.
- **Showed:** on a heap that had been recovered before, `recover` accepted the leftover directory of a removed stripe. 98 of 100 roots read as new.
- **Cause:** a recovery gives added stripes the heap's random number, and any id with that number passed.
- **Fix:** an id may differ from the listed one only if the list is from before the recovery that gave it.
- **Cost:** none.
- **Test:** `ServerDisksTest.aRemovedStripeIsNotTakenForItsSuccessor_afterAnEarlierRecovery`.
