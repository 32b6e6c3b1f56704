# A thread's earlier section excused a lost update after a shipped read (fixed)

- **Found** by the simulator, in two of 80,000 seeds at f6d69339: 7133703 on four stripes, and 7146405 on two.
- **Showed:** a thread read a list by a shipped call. Another thread's call changed the list in the same run. The first then overwrote that under its own lock, and was not refused.
- **Cause:** a run names all its callers' locks, so a lock that the thread held all along may excuse only the thread's own changes. The node took any change by that thread for such a one, even from a section long before the read.
- **Fix:** only a change after the read counts.
- **Test:** `CallRaceScenariosTest.alsoIfTheThreadHasResizedTheCountersListInAnEarlierSection`. With the fix, each seed's write is refused. The same change to the check of a shipped write has no test of its own.
