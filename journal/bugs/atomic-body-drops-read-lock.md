# A `get` and a `put` in an atomic body lost updates (fixed)

- **Found** by an independent, model-run test of the suspects from a reading of the code.
- **Showed:** two nodes booked on different trains, and each body added a point by `get` and `put`. There were 343 points for 611 bookings, and nothing threw.
- **Cause:** the `get` kept no lock, though the manual said so, and the check on lost updates leaves out a write that has its key's lock.
- **Fix:** a plain write over a value that has changed since the body read it throws `BatchRefusedException`. See [the rule](../decisions/rule-body-overwrites.md).
- **Test:** `BodyOverwritesIT`.
- **Cost:** such a body must be repeated. The manual now says that only write locks are held.
