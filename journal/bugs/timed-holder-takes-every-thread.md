# Clicks behind a timed `tryLock` take every thread (open)

- **Found** by an independent, model-run test of the changes to the starter, on real processes.
- **Showed:** three visitors waited for a train by `tryLock` with a limit of 25 s, and each clicked six times more. A node with 20 threads then served no other page for over 10 s. With `lock()` it did.
- **Cause:** since [the fix for parallel requests](parallel-requests-are-refused.md), a session's waiter is refused only if the holder is in `RequestWaits`. `BusyLocks.counted` leaves out every wait that has a time limit. It is a rest of [second clicks](second-clicks-take-every-thread.md).
- **Not fixed yet.** A timed wait for a lock should count as held up, though not towards the bound.
- **Test:** the slow case of this name.
