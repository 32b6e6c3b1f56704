# Transient fields gave wrong results under the right lock

- **How it showed:** A cached total stayed old on one node, a running total differed between nodes, and `transient int percent = 100` was 0 on the second.
- **Cause:** A transient field stays on its node, whether or not it is state.
- **Fix:** `TransientFields` throws if one holds data when its object is shared, or is given data or cleared afterwards. The error names the line that makes it shared or local. Services, loggers, tools' own fields and a value that is worked out once are left alone.
- **Test:** `LocalStateIT`.
- **Cost:** A program whose transient data is meant to be local has to list it.

Sharing every such field was tried first. A second node then saw `started` and never began its worker, an unlocked cache threw, and a password reached the servers' files.

At first only a write under a shared lock was refused. One with no lock went as stale, as in `items.put(...); total = null;` on a concurrent map, so now the lock makes no difference.
The one exception is a lazily built collection, a common cache: it passes with no lock if the method that makes it fills it, and no method of its class goes on to change it.

A wrong guess was to know a cache by its values: a first write, of something other than zero. That threw for a total of 0, an empty list, or the loser of a race, so a program passed its tests and failed later. `Fills` now knows the write by its place in the code.

A narrower refusal would throw only when a second node reads the field. That cannot tell a counter that is meant for each node from one that is not either, and it would first throw after a failover, in production.
