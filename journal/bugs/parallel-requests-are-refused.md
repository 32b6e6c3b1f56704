# A page's parallel requests are refused with no busy lock

**Found by** an independent, model-run test of the changes to the starter's refusals and caches.

**How it showed.** 50 visitors each loaded a page three times, with six requests of 300 ms at once. 140 of 900 got a 503, and none at release 0.3.0. So did 5 of 540 with 30 visitors and 600 ms.

**The cause.** Since fae07ecfc the wait for a session counts towards the bound, which mends [second clicks](second-clicks-take-every-thread.md). With no room, a request waits only 250 ms for its turn.

**Not fixed.** A node cannot tell whether the session's holder is working or waits for a busy lock, since it may be on another node. To refuse only while this node has a waiter for another lock would let second clicks take a second node's threads. That was reasoned, and not built.

**The test.** The case `slow/parallel-requests-are-refused` is expected to fail.
