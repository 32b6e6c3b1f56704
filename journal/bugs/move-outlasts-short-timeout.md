# A move's lull failed writes whose time limit was shorter (fixed)

Found by a model, in a sweep of the simulator. It was a needless exception, and nothing was lost.

**How it showed.** At 91740197, the simulator's seed 3883800001054 on three stripes has a time limit of 200 ms. Stripe 2 held batches for a move, while a node was cut off from stripe 0.
A release on that node, which needs only stripe 2, waited for 219 ms and got `HeapUnavailableException`, with the servers of stripe 0 as its cause.

**The cause.** A lull that cannot end holds batches for 250 ms, and [longer in later tries](overloaded-heap-cannot-move.md). The time limit counts only in an outage.
But for a wait that is not for a lock, `Stalls.isOverdue` counts an outage of any stripe, since it does not know which stripes the call needs.

**A wrong guess.** A lull alone fails no call. With every lease good, a release waited for 251 ms under that limit, and succeeded.

**The fix.** A release that a move holds back notes the stripes that it needs. Its time limit does not run while those have leases. A delegated call that waits out a lull is not covered, and was not tested.

**Cost.** None.

**Test.** `MoveScenariosTest.aLullFailsNoCallThoughItsNodeHasLostAnotherStripe`.
