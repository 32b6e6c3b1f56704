# clear-in-full-store

**Showed.** A full store refused `clear()` on the queue that had filled it.

**Cause.** `clear` made a new chunk, so its batch grew the store.

**Fix.** It empties the first chunk in place, and lets go of the others.

**Test.** `FullStoreIT`.
