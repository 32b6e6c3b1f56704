# A timed call outwaited its limit while another stripe was down

- **Found** by a model, in the work on [timed-poll-says-empty.md](timed-poll-says-empty.md). A poll of 1 ms waited for all of `oneheap.timeout`.
- **Cause:** it could not say "empty", and had no other way to end. Behind a batch of its own node, it had even taken its element already.
- **Fix:** it throws at its limit if a stripe is down that its thread's locks or the batches ahead of it need. It waits for a stalled batch before it changes anything.
  A node cannot see what another's batch needs. There the call throws once some stripe is down, and the lock has had neither a user nor a grant for 6 s.
- **Test:** `TakersInOutageIT.aTimedPollThrowsBehindAPutWhoseBatchNeedsAnAbsentStripe_andTakesNothing`.
- **Cost:** one more pass through the node's mutex for each timed call that takes a queue's or semaphore's write lock.
- **Not changed:** a call that has made its change waits for the result. Giving up then would lose the element that it took.
