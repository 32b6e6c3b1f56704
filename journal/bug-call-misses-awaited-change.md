# A call waited for another thread, and then read what was there before

Fixed for waits and for polling. A single read of an unshared concurrent map still starts no new moment.

**How it showed.** A method of a shared object had another thread change it, waited, and read the old value. The waits were a pool's `close`, Reactor's `block`, a subclass of `CountDownLatch`,
and polling a `Queue` or a `ConcurrentHashMap`.

**Cause.** The list of waits lacked `close`, and went by the class that the call names, which may be a subclass or a plain interface.

**Fix.** The application's calls go by the declaring class, and behind `Queue`, `Deque` or `AutoCloseable` by the receiver. Any method whose name begins with `await` is a wait, since a library is woven without its hierarchy.
A loop that only asks a collection is a spin.

**Not chosen.** Renewing in the JDK's `park` tears a getter whenever a logger's lock is contended. Renewing at every read of a concurrent map tears each getter that uses a cache.

**Test.** `OneMomentIT.aCallThatWaitsOrSynchronizesSeesNewValues`.
