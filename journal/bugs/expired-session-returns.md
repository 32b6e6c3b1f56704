# Expired sessions returned when a stripe came back late (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** After a time with no node, the first one started while the stripe of the clock's lock was away. Old
cookies were logged in.

**Cause.** A false `tryLock` was taken to mean that a keeper ran, so the downtime was never added.

**Fix.** The node decides once it has the lock: it adds the downtime if it has seen no new reading.

**Test.** `ExpiryTest.theTimeWithNoNodeIsAdded…`.
