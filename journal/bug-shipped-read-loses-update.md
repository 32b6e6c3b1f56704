# shipped-read-loses-update: fixed, but for what is left below

**Showed:** `n = show.sold(); show.sold = n + 1` under a cart's lock lost updates once the getter was shipped. In place it is refused.

**Cause:** the caller never learnt what its call had read, so its first read of the object was the write, which saw the other change.

**Fix:** if the caller holds a write lock, the receipt lists each object read, with the stamp that the read showed. A later write to one that has changed since
has the stripe judge those changes. Up to the answer, the call's own lock excuses them too, since the body saw the holder's unsaved runs. Delegated calls do the same.

**Not chosen:** keeping a read-only section in place moves the hot lock, and misses a getter that also writes. Presuming that the call has
read everything refuses correct hand-overs through a queue.

**Left:** a shipped write that rests on its caller's read is not checked. And if a call wrote the object, and the caller's write to it then leaves with another offer, a change between that call's read and its save is not judged.
Judging it would keep every second hot section of a request in place.

**Test:** `ShippedReadsIT`. **Cost:** about 15 bytes in the answer for each object read. A call that reads over 4,000 objects under its caller's write lock runs in place.
