# `tryLock` fails on a free lock after 10 s with no answer (open)

- **Found** by a model that compared the manual with the last release's promises. It is what the fix of [trylock-fails-on-free-lock](bug-trylock-fails-on-free-lock.md) left.
- **Shows:** a thread has left a lock, but its node keeps the grant until a batch on another stripe is saved. That node alone is cut off from that stripe.
  Another node, which reaches every stripe, gets false from `tryLock` after 10 s, though no thread holds or awaits the lock. After a cut of 2 s it gets the lock.
- **Cause:** `Probes` counts a lock that is neither used nor granted for 10 s as used. Otherwise the try would wait for as long as the cut lasts.
- **Test:** `FreeLockScenariosTest.andALongOne` is expected to fail.
- **Left to try:** waiting up to `oneheap.timeout`, and then throwing an exception that names the cause. No fix has been built.
