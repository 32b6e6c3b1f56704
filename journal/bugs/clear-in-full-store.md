# clear-in-full-store

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** A full store refused `clear()` on the queue that had filled it.

**Cause.** `clear` made a new chunk, so its batch grew the store.

**Fix.** It empties the first chunk in place, and lets go of the others.

**Test.** `FullStoreIT`.
