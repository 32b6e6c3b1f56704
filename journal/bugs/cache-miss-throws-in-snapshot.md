# A cached method threw if it missed in a snapshot

- **Found by:** an independent, model-run test of the clients and connectors, as a lead.
- **Showed:** `UnlockedWriteException`, also on 45bfa442. A method with a future did not throw, but its result was stored, even past an eviction that came after the snapshot's moment.
- **Cause:** a miss writes to the cache, and a snapshot only reads. A mark made during the snapshot is too late to meet such an eviction.
- **Fix:** a miss in a snapshot runs the method and stores nothing.
- **Cost:** each such miss runs the method again.
- **Test:** `CachingIT`, with `CacheChecks.missesInSnapshot`. `futureInSnapshot` no longer demands that the result be stored.
