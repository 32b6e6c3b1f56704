# Updates under a subclass of `ReentrantLock` were lost unnoticed (fixed)

- **Found** by a model acting as a tester of the clients.
- **Showed:** two nodes each sold under a lock of their own, of the application's subclass. 400 sales were confirmed and 270 counted, where a plain `ReentrantLock` has the write refused.
- **Cause:** `PlainLocks` left out every `Shareable` lock, as one that counts its own holds. But every class of the named packages is `Shareable`.
- **Fix:** it leaves out only OneHeap's own locks.
- **Test:** `LocalLockIT`, with `SUBCLASS`.
