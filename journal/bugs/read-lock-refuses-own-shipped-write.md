# Under a read lock, a shipped write was refused over its own thread's change (fixed)

- **Found** by a model acting as a tester, with programs of its own. 61f5d626 runs them.
- **Showed:** under an outer read lock, a thread read a cart in a shipped section, changed it under the cart's lock, and changed it again in a shipped section. 179 of 200 blocks were refused, and other threads of the same run failed with them.
- **Cause:** the stripe tells a section's own changes by the outer write lock that they name. A read lock is not named.
- **Fix:** such a section asks two questions about an object that it has changed (`OwnChanges`). Since its read, the locks of its own changes excuse the write too. Since its last change, they do not.
  If it has saved, and has read too much to list (40 to 128 objects), it runs its further sections in place.
- **Test:** `ShippedReadsIT.underAReadLockASectionsOwnWriteRefusesNothing_andAnothersDoes`. The tester's 2,187 short programs now all pass.
- **Cost:** those large sections move a hot lock. And another thread's change to a different slot goes unnoticed if it came between the section's shipped read and its own change, under the same lock as that. One JVM loses that update too.
