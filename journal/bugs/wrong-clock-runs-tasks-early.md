# wrong-clock-runs-tasks-early

- **Found by:** the model that listed the known bugs, from the manual's limits.
- **Showed:** with the active's clock an hour ahead, a task for ten minutes later ran at once, and cache entries expired. A first try had stepped the clock under a running node, and saw nothing: a node learns the active's date only as it connects.
- **Cause:** nodes checked their own clocks against the active's, and nothing checked that one.
- **Fix:** a root keeps one reading of the active's date and of its stripe's count of elapsed time, which survives failovers and restarts. A node takes any jump of over 3 s out of the date, and warns. A node that is itself over 30 s ahead now ignores its own clock, where it ran 3 s early.
- **Ruled out:** a vote among the node, the active and the count. A node on the active's machine, or a bad time server, would outvote the truth.
- **What is left:** errors of up to 3 s pass for lag or drift. After all of a stripe's machines reboot together, only dates are left, as in [wrong-clock-at-restart](wrong-clock-at-restart.md). Nodes of the last release still go by the date.
- **Test:** `WrongServerClockIT`.
- **Cost:** a save and a sleeping thread for each node that uses an executor or a cache. If a wrong date is corrected, the heap keeps the old one until all those machines reboot together. Delays are right meanwhile.
