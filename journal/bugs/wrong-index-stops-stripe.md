# A replacement with the wrong index stopped its whole stripe (fixed, unless its address is translated)

- **Found** by a model acting as a tester of the operator's tools. The release passes.
- **Showed:** server 2 was replaced, and started as index 0 with `listen` set. The healthy active left for good, and correcting the index did not bring it back.
- **Cause:** of two processes with one index, the later has the place, since the earlier may be a hung machine's. With `listen`, a wrong index does not fail at the bind.
- **Fix:** a server does not start if it would take another server's connections, and not its own.
- **Tests:** `ServerMainTest` and `OwnAddressTest`.
- **Cost:** a server whose own address is not on its machine looks up the others' names as it starts.
- **Left:** behind a translated address, no listed address is on the machine. That slip is then the same as starting a second process for that index, which docs/operating/operations.md describes.
- **Not chosen:** stopping a process that dials itself. Only a lower index dials, so that misses some of the slips, and the other link has done its harm by then.
