# The simulator did not check that a move's target had its objects on two disks

- **Found by:** a model-run reading of the checks' history.
- **Cause:** since moves were added, `SAVED_ON_TWO_DISKS` passed if any stripe that had ever owned the object had the batch.
- **Fix:** an earlier owner counts only if the object has moved since the batch began. Each marker that a target takes must have been on two of its disks when the source gave it.
- **Test:** `MoveScenariosTest` and `RandomMovesTest` pass with the stricter rule, and the first fails if the give is dated a second earlier. The product did not change.
