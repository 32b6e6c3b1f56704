# A timed call after an addition waits out an outage (open)

- **Found by:** an independent, model-run test of the fix of `timed-poll-outwaits-limit`.
- **Shows:** while all servers are paused, a block increments a shared `AtomicLong` and then polls a queue for 1 s. The poll lasts as long as the outage. Timed `offer`, `tryAcquire`, `await` and `tryLock` do the same. The answers are right. With no increment, the poll throws after about 2 s.
- **Cause:** `Additions.make` makes and saves the addition that was put off, with no time limit.
- **The release, `45bfa442`:** has it too.
- **Why it is open:** it was found late, and time ran out.
- **Test:** the open case of this name.
