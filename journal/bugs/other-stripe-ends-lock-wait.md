# other-stripe-ends-lock-wait

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

- **Showed:** a wait for a live thread's lock on a healthy stripe threw because another stripe was down. Also listed as unrelated-outage-ends-lock-wait.
- **Cause:** every wait counted from the first lease to lapse on any stripe.
- **Fix:** in an outage, a queued thread finds out every 100 ms whether a thread is using its lock: on this node by looking, and elsewhere by a probe. While one is, only the stripes of that lock and of its own locks count.
- **Test:** three stories in `SparedStripeScenariosTest`. The simulator's checker no longer excuses such a failure.
- **Cost:** ten probes a second for each awaited lock, while a stripe is away.
- **Not chosen:** never counting other stripes. A lock that an undecided part keeps closed would then be awaited for as long as the outage, where a call must throw at the time limit.
