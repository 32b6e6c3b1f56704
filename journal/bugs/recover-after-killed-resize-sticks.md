# A local cluster did not start after a killed `resize` and a `recover` (fixed)

- **Found by:** an independent, model-run test of the operator's tools.
- **Showed:** `up` and `resize` timed out, though the heap served.
- **Cause:** `cluster.properties` still counted a stripe that the heap had not added, and whose only copy had been moved aside.
- **Fix:** `recover` cuts the layout down to the stripes that it recovered, and moves the directories of any others aside.
- **Cost:** none.
- **Test:** `ServerDisksTest.aRecoveredClusterLosesTheStripeThatItsHeapNeverAdded`.
