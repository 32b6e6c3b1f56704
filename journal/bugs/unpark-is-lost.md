# unpark-is-lost

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

- **Showed:** a worker that was unparked while it saved a change, or waited for a monitor, then parked for ever.
- **Cause:** the node's waits parked the caller, which used up the program's permit.
- **Fix:** threads wait for the heap on a monitor of their own (`Bells`). Only a nap for the node's mutex still parks, and it gives a permit back.
- **Test:** `NodeThreadsIT.aSaveLeavesTheThreadsPermitToPark`.
- **Cost:** a wake-up goes through `notify`, and timed waits are rounded up to a millisecond. A thread that has napped for the mutex keeps a stray permit, so its next `park` returns at once, as Java allows. In one run under load, a `parkNanos` after a `tryLock` did so 66% of the time, against 2 to 7% before.
- **Not chosen:** unparking the thread after every wait. That is legal, but a loop that paces its saves with `parkNanos` would never sleep.
