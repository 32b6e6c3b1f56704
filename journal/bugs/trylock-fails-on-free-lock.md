# trylock-fails-on-free-lock

Fixed.

- **Showed:** `tryLock` was false for a lock that no thread held or awaited.
- **Cause:** a node answered a probe with `busy` whenever it still had the grant, also if only an unsaved batch kept it there.
- **Fix:** it answers so only if a thread has the lock or a turn. Otherwise the try waits for the save. If nothing comes for 10 s with no outage in sight, the try fails, since the other node alone may be cut off from a stripe. The simulator's excuse for this is gone.
- **Test:** `FreeLockScenariosTest`.
- **Cost:** a try may wait for a save.
- **Found later, by a seed:** those 10 s ran on through failovers, each of which waited a lease for a dead node, so a try on a free lock failed. They now start again with each new connection (`aTryOutwaitsFailoversThatEachAwaitADeadNode`).
