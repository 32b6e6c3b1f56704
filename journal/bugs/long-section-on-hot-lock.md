# long-section-on-hot-lock: fixed

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed:** a synchronized method of 5 s on a hot lock returned after 192 s, having run 64 times.

**Cause:** the stripe declines a call after 3 s, and the caller took that for a wait in a queue, and offered it again.

**Fix:** a holder now declines, at each tick, the calls that have waited for 1 s. So a call that the stripe times out has run, or its holder has stopped, and it runs in place.

**Tried:** without the first half, sections that only waited queued for the lock, and a story failed. Counting the time-out against the
site was dropped: one paused holder would make every node skip up to 1,024 offers.

**Test:** `ShippingScenariosTest`. **Cost:** such a method still runs twice. After a holder stops, the calls that it had take the lock once each.
