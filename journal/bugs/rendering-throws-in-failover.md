# A rendering that cannot run again throws in a failover (open)

- **Found by:** an independent, model-run test of the fix of `fault-splits-streamed-rendering`.
- **Shows:** `HeapUnavailableException` on a healthy node, where `quiet` promises only a stall. 45bfa442 printed two moments instead, which is worse.
- **Cause:** a failover ends the rendering's moment.
- **State:** no fix has been tried, and the repository has no test of it yet.
