# The vote of the servers' dates is skipped if a node asks too early

- **Found by:** an independent, model-run test of the vote in [wrong-clock-at-restart](wrong-clock-at-restart.md).
- **Shows:** the active's clock is an hour behind, all three machines reboot with right clocks, and a node reconnects at once. A task that was due in 30 minutes ran at once in 2 of 7 runs on busy cores. With a node that came 3 s later, it did in none of 5.
- **Cause, by reading:** `Timekeeper` voted once, at the first welcome, among answers to pings from the last 500 ms. With too few it started a new timeline, as it did before there was a vote.
- **Fix:** until the time is known, the active keeps each mirror's last answer with a date. It votes at any age, even after the link has closed. After all three have restarted, service needs all three, and a link's first ping goes out before any election. So each has answered.
- **Tried and removed:** turning nodes away for up to 10 s while two dates disagree and the third is missing, in a9fb3144. Its test showed that two restarted servers elect no active, so there is nothing to wait for.
- **Cost:** a time that is taken from a mirror may be ahead by that ping's round trip, which can now exceed 500 ms.
- **Test:** `ElapsedTimeTest.aMirrorThatHasGoneAgainStillVotes`.
