# `tryLock` failed on a free lock after 10 s with no answer (fixed)

- **Found** by a model that compared the manual with the last release's promises. It was what the fix of [trylock-fails-on-free-lock](bug-trylock-fails-on-free-lock.md) left.
- **Showed:** a thread has left a lock, but its node keeps the grant until a batch on another stripe is saved. That node alone is cut off from that stripe.
  Another node, which reaches every stripe, got false from `tryLock` after 10 s, though no thread held or awaited the lock. `isLocked` said true in the same way.
- **Cause:** `Probes` counted a lock that was neither used nor granted for 10 s as used.
- **Fix:** the try waits for `oneheap.timeout`, and at least 10 s. Then it throws a `HeapUnavailableException` that names the cause and the remedy.
  A try with a time limit still returns false, which in Java says only that its time has passed.
- **Tests:** `FreeLockScenariosTest.andALongOne` and `pastTheTimeLimitItThrowsAndSaysWhy`. The simulator allows that exception only after the time limit, and if another node has lacked a lease.
- **Cost:** such a try waits 30 s by default in place of 10, and its exception fails the thread's section.
