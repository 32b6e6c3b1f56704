# After a failover, a lock's holder read a list's last additions twice (fixed)

- **Found** by a model acting as a tester of the core, at the first `kill -9` of an active, on two stripes.
- **Showed:** `sold 8167, but the list has 8169`. The saved list was right.
- **Cause:** the thread had taken the lock behind its node's batches, whose results were lost with the connection. The node gave each the welcome's stamp, which is later than its own.
  The thread's moment lay between the two. So the list that it fetched for that moment had those batches, and the node laid them over it again.
- **Fix:** the stripe retells each unconfirmed batch's stamp ahead of the welcome. It has always saved those, to tell a node's own changes from others'.
- **Test:** `LostResultScenariosTest`.
- **Cost:** a new message in the unreleased wire version, of a few bytes for each unconfirmed batch.
- **Not chosen:** ending such a moment, which would throw in an ordinary failover.
- **Wrong guess:** that an expired node needs none of this, since its threads have lost that stripe's locks. See [expiry-doubles-list-addition](expiry-doubles-list-addition.md).
