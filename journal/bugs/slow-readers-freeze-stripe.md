# Slow readers froze a stripe (fixed)

- **Found by:** an independent, model-run test under load.
- **Showed:** 30 unlocked calls reached a busy deque of 2.5 MB after 10 s. The stripe stood still for 12 to 21 s, and its active was deposed.
- **Cause:** an old version was rebuilt by moving the whole body for each change since, for each caller, in one piece. A scan of a busy map also read all its changes in one piece, and a snapshot's `size()` all its old buckets.
- **Fix:** notes are folded, callers of one object share a rewind, and long reads get one slice of each pass. See [the decision](../decisions/rule-past-in-slices.md).
- **Cost:** long reads wait for one another. A moment that opened while its stripe was away, and is over a lease old, is now also lost if it takes more than a slice to show that its objects had not changed.
- **Test:** `RewindTest`, `PastWorkTest`.
