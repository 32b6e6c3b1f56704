# A block's change to a copy was refused beside a slightly slow request (fixed)

- **Found** by `HandedCopiesIT`, once, in a full run at a load of over 100 on 32 cores. One of three right blocks was refused. Its message was not kept.
- **Likely cause:** a block's first write waited only 250 ms for the request to end, and its batch as long for the session's lock.
- **Fix:** each waits 2 s, as a block does for another block's claim.
- **Test:** `HandedCopiesIT.aRequestAndBlocksUnderSeveralLocksTakeTurns`, with a request that works on for 700 ms.
- **Cost:** if the request is waiting for that block, it waits that much longer.
