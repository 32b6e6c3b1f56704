# `tryLock` failed on a free lock after 10 s with no answer (fixed)

- **Found** by a model that compared the manual with the last release's promises. It was what the fix of [trylock-fails-on-free-lock](trylock-fails-on-free-lock.md) left.
- **Showed:** a thread has left a lock, but its node keeps the grant until a batch on another stripe is saved. That node alone is cut off from that stripe.
  Another node, which reaches every stripe, got false from `tryLock` after 10 s, though no thread held or awaited the lock. `isLocked` said true in the same way.
- **Cause:** `Probes` counted a lock that was neither used nor granted for 10 s as used.
- **Fix:** the try waits until the lock is granted or known to be used. A try with a time limit, even of 0, still returns false, which in Java says only that its time has passed.
- **Not chosen:** throwing `HeapUnavailableException` after `oneheap.timeout`, built in "Have an unanswered tryLock wait, and then throw". A model acting as a tester showed that it broke `quiet`:
  a healthy node got the exception, also at another node's death if the lease was longer than the timeout. And `tryLock(0, SECONDS)` threw too.
- **Tests:** `FreeLockScenariosTest.andALongOne`, `evenOnePastTheTimeLimit` and `butATimedTryGivesUp`.
- **Cost:** `tryLock()` and `isLocked()` wait for as long as that cut lasts, as `lock` does.
