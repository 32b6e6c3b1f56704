# A block's change to a copy was refused beside a slightly slow request (fixed)

- **Found** by `HandedCopiesIT`, once, in a full run at a load of over 100 on 32 cores. One of three right blocks was refused. Its message was not kept.
- **Likely cause:** a block's batch waited only 250 ms for the session's lock.
- **Fix:** it waits 2 s, as it does for another block's claim.
- **Test:** `HandedCopiesIT.aRequestAndBlocksUnderSeveralLocksTakeTurns`, with a request that works on for 700 ms.
- **Cost:** if the request is waiting for that block, the refusal comes that much later.
