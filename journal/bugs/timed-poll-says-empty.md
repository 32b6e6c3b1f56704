# A timed `poll` said "empty" of a full queue while another stripe stalled (fixed)

- **Found** in a record of calls on four stripes. One stripe saved nothing for 6.6 s, and three timed polls of a full queue on another returned null.
- **Cause:** a timed call that had waited for 3 s gave up if *any* stripe was away. A poll waits for another stripe if its thread holds a lock there,
  or if the queue's last batch spans both. `offer`, `tryAcquire`, a latch's `await` and `tryLock` gave the same false answer.
- **Fix:** only an outage of the object's own stripe ends such a call. Otherwise it waits for service, and throws at `oneheap.timeout`.
  A `tryLock` that is queued behind the lock's user still gives up in any outage, since that user has not returned from `unlock`.
- **Not built:** going on with no wait. Behind a spanning batch, the queue's contents are undecided. A thread whose lock may have expired must not take an element under it.
- **Cost:** such a call overruns its limit.
- **Test:** `TakersInOutageIT.aTimedCallThatAnotherStripeHoldsUpStillTakesWhatIsThere`.

## Finding nothing needs only the queue's stripe

At first the call overran even if the queue was empty, so a leader's idle loop stood still. A timed call whose thread has a lock on an absent stripe therefore looks first on another strand.
If there is nothing to do, that answer rests on no lock. An untimed call does not look, so that it still throws at `oneheap.timeout`.

**Left, as [`timed-poll-outwaits-limit`](timed-poll-outwaits-limit.md):** a poll behind an undecided put could take an older element, but the queue has one lock, which that batch keeps.
And a poll that finds an element must publish its thread's writes with it, so it needs their stripe.

## A stripe that had just answered counted as silent (fixed)

- **Found** by the check of the promises on four stripes, seed 862911531, during repeated failovers. A timed poll of a full queue returned null, 1.8 s after its stripe had acknowledged that node's write.
- **Cause:** only a renewal's answer ended a silence. A new active first welcomes the node, which acknowledges its saved batches, and answers the renewal one save later.
  If it fails in between, two failovers count as one outage. The record has no messages, so that order is inferred from the code.
- **Fix:** a welcome ends the silence too, as does a batch that is saved, prepared or decided. None of them extends the lease.
- **Not built:** counting every message. An active that cannot save still answers pings and fetches, so timed calls would not end in that outage.
- **Test:** `LostLinkScenariosTest.aTimedCallDoesNotGiveUpOnAStripeThatHasAnsweredButNotYetRenewed`.
