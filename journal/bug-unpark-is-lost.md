# unpark-is-lost

Fixed.

- **Showed:** a worker that was unparked while it saved a change, or waited for a monitor, then parked for ever.
- **Cause:** the node's waits parked the caller, which used up the program's permit.
- **Fix:** threads wait for the heap on a monitor of their own (`Bells`). Only a nap for the node's mutex still parks, and it gives a permit back.
- **Test:** `NodeThreadsIT.aSaveLeavesTheThreadsPermitToPark`.
- **Cost:** a wake-up goes through `notify`, and timed waits are rounded up to a millisecond.
- **Not chosen:** unparking the thread after every wait. That is legal, but a loop that paces its saves with `parkNanos` would never sleep.
