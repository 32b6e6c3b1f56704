# large-conflict-retried-for-ever

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

- **Showed:** a batch over two stripes with a part of 4 MiB or more was resent without end when it met a conflict.
- **Cause:** the node ignores a conflict if a lease may be lost, but asked whether it could send, and the large part had filled a window.
- **Fix:** it asks only about the leases. Any batch that is aborted again and again for the time limit, and at least 30 s, is now refused with the reason. A bound of 16 attempts was tried first: with a short limit, it refused a batch that only waited for a dead node's part.
- **Test:** `LargeConflictIT`, and `SparedStripeScenariosTest.aBatchThatIsAbortedForTheWholeTimeLimitIsRefused`.
- **Cost:** none.
