# Many open snapshots stalled a stripe (fixed)

- **Found by:** an independent, model-run test under load.
- **Showed:** with 40,000 snapshots open, a node that took none waited 2 to 8 s for single releases.
- **Cause:** each opening, closing and read walked all open snapshots.
- **Fix:** they are sorted by stamp. See [the decision](../decisions/rule-past-in-slices.md).
- **Cost:** while any is open, each changed object takes a search in a tree, where it took one in a hash table.
- **Test:** `PastWorkTest.aSnapshotCostsNoMoreBesideThousands`.
