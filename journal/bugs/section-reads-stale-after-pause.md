# A section read a stale copy just after a pause

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

**How it showed.** A thread held a lock on one stripe and read an object of another, outside any call. After a pause beyond that second lease it read a value 4 s old, and its release returned.

**Cause.** A section checked another stripe's lease once, and no release vouches for that stripe.

**Fix.** Outside a moment, only the stripes of the thread's locks are vouched for. Any other read checks its lease, which costs about 45 ns.

**Test.** `ResumedSectionScenariosTest`.
