# new-objects-outwait-timeout

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

- **Showed:** in an outage, threads that stored new objects timed out one after another.
- **Cause:** they queued for a plain lock while one reserved a block of ids, and each then began its own time limit.
- **Fix:** those that wait for a reservation share its failure, if the stripe was away for the whole limit.
- **Test:** `NewObjectsInOutageIT`.
- **Cost:** none.
