# `recover` accepts a survivor that missed a removal (open)

- **Found by:** an independent, model-run test of the operator's tools. It was run once, with a control.
- **Shows:** one server of stripe 0 is down while the third of three stripes is removed. `recover --accept-data-loss` from its machine succeeds. Ten of 60 roots from before that server went down have lost their values.
- **Cause, by reading:** the fix of [recover-misses-removed-stripe](recover-misses-removed-stripe.md) refuses only if every survivor missed the newest list of stripes.
- **Left to try:** refuse if any survivor's own list has a stripe that the newest lacks.
- **Test:** none yet.
