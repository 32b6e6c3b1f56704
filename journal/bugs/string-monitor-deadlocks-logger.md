# Logging under a string's monitor hung two nodes

- **Found by:** an independent, model-run test of the client.
- **Showed:** both nodes hung for good after 130 to 330 orders.
- **Cause:** the first use of shared data was a `toString` under the handler's lock, so the two locks were taken in both orders.
- **Fix:** that of [late-monitor-reads-old-clock](late-monitor-reads-old-clock.md), since any call of a library counts as taking a lock. A late wait that is left throws after `oneheap.timeout`, if it holds up another thread. See [the rule](../decisions/rule-named-monitors.md).
- **Left:** that first use. [No rule can foresee it](late-monitor-reads-old-clock.md#why-the-first-use-stays), and the inner lock cannot be left in the middle of its block.
- **Cost:** the same.
- **Test:** `MonitorOrderIT`, `MonitorLimitsIT`.
