# The id from before a login took over a session in use

**Found by** an independent, model-run test of the connectors.

**How it showed.** After a login, the browser polled an unlocked path, and a phone approved by `withLock`. The older cookie and the password then got the cart and that approval.

**The cause.** Only a request that locked the session ended [the recovery of a lost login](crashed-login-loses-cart.md).

**The fix.** Any use or change ends it. An unlocked request does that before its snapshot, and one that never asks for its session does so with its access. `withLock`, and a change of an attribute by any other than the login's request, do it in their own batch.

**The cost.** One more look-up in the node's cache for each unlocked request, and one small save after a login.

**The test.** `LostLoginsIT.norASessionThatHasBeenUsedOrChangedSinceTheLogin`. The case passed, and was deleted.
