# A lock passed on early while a batch under it was to be sent again (fixed)

**Found** by reading [early hand-offs](../decisions/early-hand-offs.md), and shown by `TurnedAwayScenariosTest.itsLockDoesNotPassOnEarlyBehindAnotherBatch`. It needed several stripes, and was never released.
The lock's next holder missed a change, which was then saved with no lock.

**Cause:** an offer names the batches that a lock waits for. The stripe proves the unsaved ones, and took any that was saved to be done with.
But one may be saved as turned away, with that refusal still on its way to the node. The proof noticed this only if a later batch depended on it.
None does if the turn's last thread writes nothing, and has met a later batch under another lock, as in a map's `get`.

**Fix:** the refusal reaches the node ahead of the answer to its offer. So the node looks again then, and keeps the lock if any of its batches is turned away.

**Why no check found it:** it takes a refusal that crosses an offer, and two batches that do not depend on each other. About 2,000 random seeds had not shown it.
