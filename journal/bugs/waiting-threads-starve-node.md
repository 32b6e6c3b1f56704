# waiting-threads-starve-node

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

- **Showed:** with 300,000 virtual threads waiting for one lock, a node all but stopped reading its sockets.
- **Cause:** each tick walked every waiting thread twice, and the next tick was queued before one had ended.
- **Fix:** threads that only wait are kept in a set that no tick walks, and a tick is queued only after the last has ended.
- **Test:** `FreeLockScenariosTest.threadsThatOnlyWaitCostATickNothingAndOperatorsStillSeeThem`.
- **Cost:** none.
