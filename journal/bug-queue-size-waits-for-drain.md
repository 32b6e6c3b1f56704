# A queue's `size` deadlocks with a `drainTo` into a synchronized list (open; no fix has been built)

- **Found** by a model acting as a tester of the clients.
- **Shows:** one thread drains a `LinkedBlockingQueue` into a synchronized list. Another holds that list's monitor and calls `size`, which takes no lock in the JDK. Both hang, also if nothing is shared.
- **Cause:** every queue has one lock, and `drainTo` holds it while it calls the target. By reading, `offer` and `isEmpty` hang too, as does any call while `contains` or `remove` waits in a synchronized `equals`.
- **Left to try:** a length that is kept beside the lock, and read as a map's `get` goes round a writer. That leaves `offer`, which needs a lock for each end.
- **Test:** the open case of this name.
