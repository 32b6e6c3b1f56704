# A full store refuses takers of a fair queue (open)

- **Found by:** an independent, model-run test of the fix of `fair-order-has-gaps`.
- **Shows:** several threads take from a fair `ArrayBlockingQueue` that has elements, while the store is full. They get `BatchRefusedException`, though taking would free room. The backlog stays, and nothing is lost.
- **Cause:** `WaitingLine.awaitOrTry` puts a taker in the line whenever another is listed. `FairLine.Place.list` grows the line's bucket, which a full store refuses. That also fails takers that had only read the bucket.
- **The release, `45bfa442`:** does not have it. It came with `3ac45b8c`.
- **Why it is open:** it was found late, and time ran out. Left to try: let a full store accept a line's entries, or wait unlisted if listing is refused.
- **Test:** the open case of this name.
