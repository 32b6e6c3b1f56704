# The log of changes could not be pruned (fixed)

- **Found by:** an independent, model-run test of the operator's tools.
- **Showed:** removing a line from `oneheap/changes` added one that quoted it, so no purge could erase it.
- **Cause:** that removal was logged like any other change.
- **Fix:** a change to the log is not logged.
- **Cost:** the log does not show that it has been pruned.
- **Test:** `PurgedFeaturesIT`.
