# overflow-on-virtual-thread

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

- **Showed:** a caught stack overflow on a virtual thread took the whole node out of the heap.
- **Cause:** unmounting a very deep virtual thread throws `StackOverflowError`, however much room is left, and the node took that for a breakdown.
- **Fix:** a yield or a nap that throws it is done without unmounting. Other waits now use `Object.wait`, which keeps the carrier in that case.
- **Test:** `VirtualThreadsIT.anOverflowAmongBusyThreadsLosesNothing`.
- **Cost:** none.
