# promise-hides-live-object (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** An object was linked again just before its stripe promised. The cycle was given up, but a node that fetched it meanwhile kept it as collected.

**Cause.** A stripe promised without comparing its marks with its last answer, and denied what it had only promised to condemn.

**Fix.** It compares them. That is not enough if the relinked object leads to another stripe, which does promise. So a request for a hidden
object now waits until the verdict is saved or the promise has lapsed.

**Test.** `WrongDenialsTest`.

**Not chosen.** Invalidating the empty copies when a promise lapses. By then the reader has thrown.
