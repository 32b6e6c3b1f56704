# `recover` accepted a survivor that had missed a removal (fixed)

- **Found by:** an independent, model-run test of the operator's tools.
- **Showed:** one server of stripe 0 was down while the third of three stripes was removed. `recover --accept-data-loss` from its machine succeeded. Ten of 60 roots from before that server went down had lost their values.
- **Cause:** the fix of [recover-misses-removed-stripe](recover-misses-removed-stripe.md) refused only if every survivor had missed the newest list of stripes.
- **Fix:** it refuses, and names the directory, if any survivor's own list has a stripe that the newest lacks. That includes one whose place a new stripe has taken. A survivor that missed only an addition or a new address is still recovered.
- **Cost:** such a heap needs another server's directory, or a backup, even if the survivor saw every move and missed only the last step.
- **Test:** `ServerDisksTest.aSurvivorThatMissed…`.
