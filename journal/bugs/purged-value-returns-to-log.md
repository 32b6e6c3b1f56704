# A purged value came back to the log (fixed)

- **Found by:** an independent, model-run test of the operator's tools.
- **Showed:** after a purge, a node ran one more section on an object whose field had been erased. The old value was then in every server's log.
- **Cause:** it speculated on its outdated copy. A speculation is logged with what it has read and written, and is refused only afterwards.
- **Fix:** a node [retires its outdated copies](../decisions/purging.md#outdated-copies) when a purge has it report, and when it reconnects. It also gives up the runs that are under way.
- **Cost:** one fetch for each such copy, after a purge, a failover, or a cycle in a nearly full store.
- **Test:** `PurgedSpeculationScenariosTest`.
