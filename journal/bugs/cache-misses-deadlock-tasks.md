# cache-misses-deadlock-tasks

- **Found by:** an independent, model-run test of web applications.
- **Showed:** two tasks called a `@Cacheable` method for two stations in opposite orders. Neither ended, and requests for those keys hung.
- **Cause:** a task is an atomic body, so it kept the lock of each key that it had filled.
- **Fix:** a body's fills, puts and evictions in Spring's caches wait for its end, and take their locks in one order. They are still saved or undone with it.
  A result first notes the key's entry, or saves a [mark](evicted-future-is-cached.md) apart from the body, and replaces only that.
- **Ruled out:** skipping a busy key still leaves a request waiting for a task that waits for it. Storing at once publishes what an undone body has worked out. Storing late with no mark passes evictions.
- **Unchanged:** a program's own writes to `heap.cache` lock their keys at once, as a concurrent map's do. Its `computeIfAbsent` may make a counter, which must not be dropped. So do Spring's `putIfAbsent` and `clear`.
- **Test:** `CachingIT`, with `CacheChecks.oppositeOrders`, `undoneBody` and `evictionDuringBody`.
- **Cost:** a miss in a body takes one more save, on a thread of its own. With `sync`, bodies that miss at once each load.
