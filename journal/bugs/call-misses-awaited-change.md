# A call waited for another thread, and then read what was there before

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

**How it showed.** A method of a shared object had another thread change it, waited, and read the old value. The waits were a pool's `close`, Reactor's `block`, a subclass of `CountDownLatch`,
and polling a `Queue` or a `ConcurrentHashMap`. One read of such a map, with no loop, did the same.

**Cause.** The list of waits lacked `close`, and went by the class that the call names, which may be a subclass or a plain interface. Concurrent collections were not on it.

**Fix.** The application's calls go by the declaring class, and behind `Queue`, `Deque` or `AutoCloseable` by the receiver. Any method whose name begins with `await` is a wait, since a library is woven without its hierarchy.
A loop that only asks a collection is a spin.

A write to a concurrent collection that the application made notes the stamp that its thread has seen, by collection and key, in a table of 65,536 places. A read starts a new moment only if that stamp is past its own.
So a cache's hits, its other keys and the call's own misses tear nothing, unless two keys share a place.

**Wrong guess.** At first all keys but strings, numbers and UUIDs had one place, so as not to run the program's `hashCode` again. A write to any other key then tore a getter that used a cache keyed by a record.

**Not chosen.** Renewing in the JDK's `park` tears a getter whenever a logger's lock is contended. Renewing at every read of a concurrent map tears each getter that uses a cache.

**Cost.** 512 KB on each node, and a few look-ups in that table for each write to such a collection, or read inside a call.

**Test.** `OneMomentIT.aCallThatWaitsOrSynchronizesSeesNewValues`, `OrderingsIT.aCallSeesWhatTheWriterOfAnEntryHadSaved` and `aCacheDoesNotTearACall`.
