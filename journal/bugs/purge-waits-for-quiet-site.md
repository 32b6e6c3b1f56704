# A purge waited for a site with no visitors (fixed)

- **Found by:** an independent, model-run test of the operator's tools.
- **Showed:** `purge` named a node as the holder of garbage until its timeout, though the program held nothing.
- **Cause:** the starter dropped its past timetable pages, and the values of collected weak keys, only when it next added one.
- **Fix:** a chore does both each second. The runtime's own weak maps had the same fault, and so had the executor, whose open pages and idle threads kept ended jobs.
- **Cost:** one more idle thread for each store of sessions.
- **Test:** `LoginIndexIT.aPurgeErasesTheNameOfALoginThatHasEndedOrExpired`. `PurgedFeaturesIT` has the executor.
