# Another node's death split a block (fixed)

- **Found** by an independent, model-run check of a record of calls under faults.
- **Showed:** with a lease of 10 s, an idle node died that had last added to a counter. A block with two additions, one of them to that counter, was saved in two parts, 5 s apart.
- **Cause:** the block took any wait of 5 s for a deadlock. That outlasted only the default lease.
- **Fix:** it gives up only once one thread has kept the lock for that long. The same mistake made tasks and signalled readers throw. See [the rule](../decisions/rule-deadlock-clock.md).
- **Test:** `PatienceIT`.
- **Cost:** a real deadlock lasts until the outage or the dead node's lease is over.
