# After a long pause, a node could never again store a static constant

Found by a model acting as a tester of ordinary programs.

- **How it showed:** A node stored `OPEN`, replaced it, and was paused for a minute. Each later store of `OPEN` threw `BatchRefusedException`.
- **Cause:** A node made one shared copy of each constant, for good. The heap freed it once the node's grace had ended.
- **Fix:** The node makes a new copy after each expiry.
- **Test:** `GarbageIT.aRingAcrossStripesIsFreed_andNoStripeStoresItForANodeThatWasAway`.
- **Cost:** One small object for each constant and expiry.

An object that a constant holds is shared with the copy, as any other. If the heap frees that one, its use throws, as [the Javadoc](../../server/stripe/src/main/java/io/oneheap/stripe/garbage/package-info.java) says.
