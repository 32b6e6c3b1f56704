# A planned stripe's addresses overrode those of the one that was added (fixed)

**Found** by an independent, model-run test of the operator's tools.

**Showed:** a server started with a file that listed a stripe 1 that was never added. Stripe 1 was then added on other machines. That server sent commands and new nodes to the planned addresses, so they failed.

**Cause:** a server's settings win over the saved list, so that a stopped heap can be moved by editing its file. They also won over a list that was saved long after they were read.

**Fix:** once a server has caught up, its settings place only the stripes that the heap has had ever since.

**Test:** `PlannedStripeTest`.

**Cost:** none. A server that is restarted with the outdated file still believes it, since that cannot be told from a heap that has moved.
