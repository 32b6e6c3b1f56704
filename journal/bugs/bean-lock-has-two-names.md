# A lock in two beans kept out only some nodes

- **Found by:** an independent, model-run test of the Spring starter.
- **Showed:** with lazy beans, or a bean that one node lacked, two visitors bought one seat.
- **Cause:** that of [common-lock-has-two-names](common-lock-has-two-names.md).
- **Fix:** the same. A lock that is itself a bean also has its own name, so nodes with no other bean in common meet there. See [the rule](../decisions/rule-named-monitors.md).
- **Cost:** the same.
- **Test:** `MonitorNamesIT`.
