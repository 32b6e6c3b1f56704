# Damage to an old chapter kept a follower from starting (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** the latest moment could be restored, but the follower exited.
- **Cause:** it reads every chapter, to learn which files are needed.
- **Fix:** it keeps every file until the damaged chapter's turn comes to be dropped.
- **Test:** the case of this name.
- **Cost:** no room is freed until then, so the chapters before it may go together.
