# Three more chance meetings show half of a block (part of an open bug)

- **Found** by a model acting as a tester of the fixes to renderings and handovers.
- **Showed:** a reader saw a total that was never saved, after a `notifyAll` limiter, a growing pool or a cached future.
- **Cause:** each looks like a queue of work, whose taker needs the block's writes.
- **Fix:** see [pool-shows-half-block](pool-shows-half-block.md).
- **Test:** `ChanceMeetingsIT`.
