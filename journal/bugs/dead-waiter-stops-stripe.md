# dead-waiter-stops-stripe (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** A signal over two stripes, decided after a verdict, left a log on which every server threw at the next cycle, and at every start.

**Cause.** The outcome cleared the doubt of the last condemned object, a bucket of waiters. Only freeing ended a verdict, so this one never ended.

**Fix.** The verdict ends wherever its count reaches zero. No batch's result changes, so such a log now replays.
A bucket that is saved in this way may keep a dead waiter's entry until the next cycle. Whoever joins that entry is woken early, as `wait` allows.

**Test.** `DeadWaitersTest`.
