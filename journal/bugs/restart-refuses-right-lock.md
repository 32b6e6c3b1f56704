# A restart made the servers refuse a write under the right lock

**Found** by a model while fixing or testing other bugs.

Fixed.

**How it showed.** A section read an object, another node changed it under its lock, and the servers restarted. The section then took that lock, wrote, and was refused.
Random runs on several stripes met it in about one seed of 2,500.

**Cause.** The history of locks was no part of a snapshot. To end `lock-history-forgets`, a change from before the history had been made to count as one under the wrong lock.

**Fix.** Snapshots hold the history, so there is nothing to guess, and the rule is gone. Its logs only grow, so a snapshot writes them bit by bit and copies nothing.

**Cost.** A snapshot or backup of a busy stripe is larger by up to about 10 MB, by calculation.

**Tests.** `ForgottenLockScenariosTest`, `LockHistoryTest`.
