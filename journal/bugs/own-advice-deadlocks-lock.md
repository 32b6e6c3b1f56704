# OneHeap's advice about a hot lock hung its node (fixed)

- **Found** by an independent, model-run test of the core. A thread printed an object with a synchronized `toString` to `System.err`. Both nodes stopped in four runs of four, as in the last release.
- **Cause:** the advice was logged by a thread that held that lock, or the stream. Each then waited for the other.
- **Fix:** `DetachedLog` logs it on a thread of its own, and the warning about an unsendable `@Delegated` call too. Each is logged once for a place in the program.
- **Not changed:** the warning about a constant's failed initializer, and the `DEBUG` line of a repeated rendering, are still logged by the caller. Neither was seen to hang.
- **Test:** `BlockedLogIT`.
- **Cost:** a JVM that ends at once can miss the line.
