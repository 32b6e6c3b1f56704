# A `compute` saved its function's writes twice (partly fixed)

- **Found** by an independent, model-run test of the shared collections.
- **Showed:** another node cleared the map in an atomic body and died. Four calls returned, and their functions had lowered the stock by five.
- **Cause:** a load that has waited 1 s for such a body lets its key go, since the body may need it. That saves the function's writes without the entry. If the clear is then undone and another thread has stored the key, the function ran again.
- **Fix:** a function that has written does not run again. The call throws `LaterBatchRefusedException`.
- **Still open:** that exception comes after the writes are saved. Keeping the key until the body ends would deadlock every body that clears a map and fills it again.
- **Test:** `UndoneClearIT`, whose `bothSalesReturn` is expected to fail.
- **Cost:** none.
