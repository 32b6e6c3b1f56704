# A service's local method threw in an outage

- **Found by:** a model-run review of the design.
- **Showed:** after ten calls of a method that used shared data, a method that only counted threw throughout an outage.
- **Cause:** the habit of taking the lock early belonged to the object, and only an entry with the lock could end it.
- **Fix:** the habit belongs to the statement, and `Door` lets early and late threads meet. An early thread goes in without the lock when its stripe is away. See [the rule](../decisions/rule-named-monitors.md).
- **Cost:** two more atomic writes for each local visit to a monitor that has ever needed its lock.
- **Test:** `MonitorLimitsIT`, `MonitorOrderIT`.
