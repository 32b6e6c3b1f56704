# A speculation behind a large batch got a healthy node expired (fixed)

**Found** by an independent, model-run test of the core.

**Showed:** on two stripes, a node with a batch of over 4 MB under way was disconnected with "batch N is outside the window". If that batch was still unsaved at its check-in, the node was expired, and lost its locks.

**Cause:** a speculation's deciding part leaves once the other parts have voted. Another thread could fill the window meanwhile, and `Attempt.sendLast` did not look.

**Fix:** the attempt is aborted, which is always safe before the deciding part has left.

**Test:** `StripeSpeculationScenariosTest.aDecidingPartDoesNotLeaveWhileItsWindowIsFull`.

**Cost:** that section is tried again.
