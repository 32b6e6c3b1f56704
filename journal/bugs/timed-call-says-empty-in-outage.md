# In an outage, a timed call said that nothing was there

- **Found** by an independent, model-run reading of the manual, and then shown on real processes. With both mirrors paused for 8 s, a timed `await` said that an open latch was shut.
- **Cause:** after 3 s of silence, a timed call gave up and returned null or false. A slow failover was enough.
- **Fix:** `poll`, `offer`, `tryAcquire` and a latch's `await` throw `HeapUnavailableException` at their limit. A stripe with two servers that answer gets 10 s, so a failover only stalls them.
  A thread that timed out behind its node's first waiter never looked for itself, and now does. A failure of the strand that watches for a waiter now fails the waiter's section, as its message says.
- **Tests:** `OutageIT.timedAndInterruptedCallsEndInAnOutageAndTakeNothing`. Neither chaos nor the check of the promises excuses an empty poll any more.
- **A mistake on the way,** found by an independent, model-run test of this fix as `long-lease-outwaits-limit`: a stripe counted as up while the lease lasted, which may be 60 s. Now only its silence counts. `LongLeaseIT` shows that.
- **Cost:** an idle loop of timed polls now meets an exception in an outage of over 3 s.
- **Not changed:** `tryLock` still returns false in an outage, though no longer in a slow failover. That says only that the lock was not taken, which is true.
