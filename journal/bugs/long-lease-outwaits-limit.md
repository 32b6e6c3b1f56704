# With a long lease, a timed call waits out an outage (open)

- **Found by:** an independent, model-run test of the fix of `timed-call-says-empty-in-outage`.
- **Shows:** with `lease.length=30s` and all servers paused for 20 s, a poll of 1 s lasts as long as the outage. A latch's timed `await` and a fair `tryAcquire` do the same. With the default lease, the poll throws after about 2 s.
- **Cause:** `Stalls.isAnyDown` asks `Memberships.leasedOrFailingOver`, which counts a stripe as up while the node's lease lasts.
- **The release, `45bfa442`:** does not have it. It came with `6ff9890b`.
- **Why it is open:** it was found late, and time ran out.
- **Test:** the open case of this name.
