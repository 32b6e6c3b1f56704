# The 503 of a nearly full heap saved half of a block

**Found by** an independent, model-run test of the connectors.

**How it showed.** A block took a seat and then began a session. From 90% of the capacity five visitors got a 503, and five seats were gone.

**The cause.** The refusal was an ordinary exception, so the block that it unwound was saved. A session that stayed in use, and a refused change of id, did the same.

**The fix.** `Refusal.cut` fails the section before any of the three is thrown in a block that has unsaved writes. Every 503 also drops the request's other unsaved changes.

**The cost.** A block that has written, and then catches such an exception, is not saved either.

**The test.** `FullHeapIT` asks for a seat in that way, and expects none to be taken.
