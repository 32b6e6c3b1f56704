# A `@CachePut` was dropped beside a task that had cleared

- **Found by:** an independent, model-run test of the clients and connectors. The fix of [clear-in-task-keeps-old-result](clear-in-task-keeps-old-result.md) caused it.
- **Showed:** a pooled thread had once missed a key and stored nothing. Its later put returned while such a task ran, the task threw, and all nodes went on reading the old result.
- **Cause:** Spring's put looks the same whether it fills a miss or not. This one passed for a miss's, which did nothing beside an unsaved clear.
- **Fix:** the miss asks about the clear, and the put does not. A put that does follow an outdated miss removes the entry, so a wrong guess costs only a miss.
- **Cost:** none.
- **Test:** `CachingIT`, with `CacheChecks.putBesideBodyThatCleared`.
