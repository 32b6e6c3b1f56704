# A timed call after an addition waited out an outage

- **Found by:** an independent, model-run test of the fix of `timed-poll-outwaits-limit`.
- **Shows:** while all servers are paused, a block increments a shared `AtomicLong` and then polls a queue for 1 s. The poll lasts as long as the outage. Timed `offer`, `tryAcquire`, `await` and `tryLock` do the same. The answers are right. With no increment, the poll throws after about 2 s.
- **Cause:** `Additions.make` makes and saves the addition that was put off, with no time limit.
- **The release, `45bfa442`:** has it too.
- **Fix:** woven code passes the limit of such a call on a shared object to the save. If an outage outlasts it, the section fails, as it would at the node's own time limit, and the call throws that.
- **A method reference,** such as `orders::poll`, still had no hook. The agent now makes it a lambda, as it does for other hooked calls. The case `addition-outwaits-reference` shows that. A serializable reference must keep its target, so it is left, as is a library's timed call.
- **Cost:** one more hook at each timed call. A `tryLock` then throws, where it would return false with no addition, since the block's earlier work is in doubt.
- **Test:** the case of this name.
  It first stalled in loading the counter, before any addition. It now loads that before the outage.
