# A failed save left its session locked (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** After a lost lease or an outage, that user got 503 on every node, and the request's pool thread
failed all later requests.

**Cause.** The starter unlocked with `session.lock().unlock()`. `lock()` reads a shared field, which throws in a failed
section, so `unlock` never ran.

**Fix.** `SessionLocks` is the only code that takes a session's lock, and it keeps the `Lock` that it took.

**Test.** `CopiesIT.aLostLeaseDropsTheChangeToACopyToo_andFreesTheSession`.
