# A long poll confirmed another request's unsaved cart (partly fixed)

**Found by** an independent, model-run reading of the manual and the journal.

**How it showed.** A request added a seat, put "added" in a queue and went on. A poll answered with that, the node was killed, and the cart was empty.

**The cause.** [Only a future](early-future-confirms-unsaved-cart.md) made its receiver follow the sender's save.

**The fix.** A queue does too. If another request has used that queue, the sender saves before its item goes in, as it does before output. So it may still wait for that client. In a block, on a task, or at a queue that is new, the taker's output waits for the save.

**The cost.** One more save for such a sender. One that cannot save must not wait for that client's reply.

**What is left.** A latch, a semaphore, a monitor, a field or a `join`. Programs use those to meet and to share pools. Holding the answer would hang a sender that waits for its client, and nothing says beforehand who will be woken. That was reasoned, and not built.

**The test.** `EventsIT.soDoesAPageThatTakesItsNewsFromAQueue`. The case passed, and was deleted. `soDoesOneThatWaitsAtALatch` is expected to fail.
