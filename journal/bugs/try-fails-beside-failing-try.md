# try-fails-beside-failing-try

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

- **Showed:** `tryLock` on a write lock failed though nobody had it, while another node's try was failing.
- **Cause:** a try held the writers' gate while it probed the lock. Also, a try that had heard `busy` gave up even if the grant had come since, when other tries had already been told that it had the lock.
- **Fix:** tries of a write lock take turns, under a third lock that they await for 3 s at most. A try takes a lock that is free, whatever it heard before.
- **Test:** `NodeThreadsIT.aTryThatIsFailingDoesNotMakeAnotherFail`, which found the second cause, and `aTryFailsOnlyBesideACallThatGetsTheLock`.
- **Cost:** one more lock, and so often one more round trip, for such a try.
- **Not chosen:** taking the gate last, which was tried. A try that had the lock could then fail at the gate, after others had failed for its sake.
