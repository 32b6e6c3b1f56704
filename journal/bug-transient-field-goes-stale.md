# Transient fields gave wrong results under the right lock

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** A cached total stayed old on one node, a running total differed between nodes, and `transient int percent = 100` was 0 on the second.
- **Cause:** A transient field stays on its node, whether or not it is state.
- **Fix:** `TransientFields` throws if one holds data when its object is shared, or is given data or cleared under a shared write lock. The error names the line that makes it shared or local. Services, loggers, tools' own fields and a value that is worked out once are left alone.
- **Test:** `LocalStateIT`.
- **Cost:** A program whose transient data is meant to be local has to list it.

Sharing every such field was tried first. A second node then saw `started` and never began its worker, an unlocked cache threw, and a password reached the servers' files.

A write with no lock can go as stale, as in `items.put(...); total = null;` on a concurrent map. It is refused if the field is worked out lazily from shared fields and is cleared, or is a collection that its class keeps in step with them.

**Tried and narrowed:** refusing all data with no lock, in "Keep an instance's hash and local state past its eviction". It ended every wrong answer, but stopped a `started` flag, a hit counter and a memo that are meant for each node, which the manual had offered.

A wrong guess was to know a cache by its values: a first write, of something other than zero. That threw for a total of 0, an empty list, or the loser of a race, so a program passed its tests and failed later. `Fills` now knows the write by its place in the code.

**Left:** any other write with no lock stays on its node. A counter that is meant for each node and one that is meant for all have the same code, so no check can pass the one and refuse the other.
