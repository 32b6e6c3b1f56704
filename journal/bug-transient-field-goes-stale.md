# Transient fields gave wrong results under the right lock

- **How it showed:** A cached total stayed old on one node, a running total differed between nodes, and `transient int percent = 100` was 0 on the second.
- **Cause:** A transient field stays on its node, whether or not it is state.
- **Fix:** `TransientFields` throws if one holds data when its object is shared, or is given data or cleared under a shared write lock. The error names the line that makes it shared or local. Services, loggers, tools' own fields and a value that is worked out once are left alone.
- **Test:** `LocalStateIT`.
- **Cost:** A program whose transient data is meant to be local has to list it.

Sharing every such field was tried first. A second node then saw `started` and never began its worker, an unlocked cache threw, and a password reached the servers' files.

A write with no shared lock is not checked, and neither is a change inside a collection that such a write has stored.
