# The vote of the servers' dates is skipped if a node asks too early (open)

- **Found by:** an independent, model-run test of the vote in [wrong-clock-at-restart](wrong-clock-at-restart.md).
- **Shows:** the active's clock is an hour behind, all three machines reboot with right clocks, and a node reconnects at once. A task that was due in 30 minutes ran at once in 2 of 7 runs on busy cores. With a node that came 3 s later, it did in none of 5.
- **Cause, by reading:** `Timekeeper` votes once, at the first welcome, among answers to pings from the last 500 ms. With too few it starts a new timeline, as it did before there was a vote.
- **Left to try:** let older answers vote, since the tolerance is 10 s. Or hold the first welcome for a bounded time.
- **Test:** none yet.
