# A replaced server's old process still voted (fixed)

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** a hung server was replaced, and woke up during a failover. It and a lagging mirror elected a view without records that the active and the replacement had saved.
- **Cause:** a peer was known only by its index. The old process had never restarted, so it was still in good standing.
- **Fix:** each process has a random id. A server that meets a new one at an index notes the last as replaced, on disk, and tells its peers. A replaced process is refused, and stays out once told.
  No server is sent a `State` before its process is on record, so none is vouched for while its predecessor could still return.
- **Test:** `ReplacedServerTest`.
  A variant of the replication sweep that also hangs, replaces and wakes servers in good standing failed 0 of 12,000 seeds.
  A process that hung before any peer had met it wakes as a new one with an old disk, and counts as the one bad disk, as a rebooted machine does.
- **Cost:** one more write of `identity` when a peer restarts. A second process that is started by mistake puts the first out until that is restarted; the status says so.
- **Options:** ids kept only in memory are lost when both peers restart. Refusing every unknown process in good standing shuts out a sound server after a peer's disk is rolled back.
  Having the replaced process exit, or rejoin as a new one, makes two of them take turns for ever.

The first version wrote the peers to a directory that had no heap yet, and `init` and `restore` then refused it. They are now kept in memory until there is a heap (`IdentityWriterTest`).
