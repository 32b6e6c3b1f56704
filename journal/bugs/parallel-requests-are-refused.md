# A page's parallel requests are refused with no busy lock

**Found by** an independent, model-run test of the changes to the starter's refusals and caches.

**How it showed.** 50 visitors each loaded a page three times, with six requests of 300 ms at once. 140 of 900 got a 503, and none at release 0.3.0. So did 5 of 540 with 30 visitors and 600 ms.

**The cause.** Since fae07ecfc the wait for a session counts towards the bound, which mends [second clicks](second-clicks-take-every-thread.md). With no room, a request waits only 250 ms for its turn.

**The fix.** A request with no room goes on waiting for its session, and is refused only once the holder has waited for a lock for half a second. For a holder on another node, a note in the heap says whether any request of the site has. [The decision](../decisions/when-to-say-try-again.md#whose-holder-is-held-up) has the options.

**The cost.** A wait with no room asks again every 250 ms, and so loses its place. A node with a held-up request saves one field about once a second. During such a rush, a full node still refuses a request whose session is at work on another node.

**The test.** `BusyLocksIT.parallelRequestsThatOnlyWaitForTheirTurnAreNotRefused`. The case passed, and was deleted.
