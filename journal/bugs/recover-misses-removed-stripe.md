# `recover` made an unusable heap from a survivor that had missed a stripe's removal

- **Found by:** an independent, model-run test of the fix of `recover-misses-added-stripe`.
- **Showed:** `recover` succeeded and `status` was healthy, but a node threw `ArrayIndexOutOfBoundsException`. Before that fix the servers refused to serve.
- **Cause:** the survivor was given the shorter list, from the removed stripe's directory, but not the moves before it. So half of the partitions belonged to no stripe.
- **Fix:** `recover` refuses, and changes nothing, if no survivor knows the newest list. The moved data was only on the lost disks.
- **Cost:** such a heap needs a backup. That includes a survivor which saw every move and missed only the last step.
- **Test:** the case of this name.
