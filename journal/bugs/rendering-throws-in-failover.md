# A rendering that cannot run again throws in a failover (open)

- **Found by:** an independent, model-run test of the fix of `fault-splits-streamed-rendering`.
- **Shows:** `HeapUnavailableException` on a healthy node, where `quiet` promises only a stall. 45bfa442 printed two moments instead, which is worse.
- **Cause:** a failover ends the rendering's moment.
- **State:** no fix has been tried, and the repository has no test of it yet.

**Tried, as 15c7314d, and removed.** Pages whose unshared objects had not changed, and JSON of up to 1 MiB, ran again.
With it, printing a list that held an unmodifiable view threw `UnshareableException`, which `ShippingIT` and `SpeculationIT` showed. By reading, its walk of unshared objects asked the view for its stored parts. It is worth trying again with a walk that cannot throw.
