# A concurrent deque's `remove` missed an equal element (fixed)

- **Found** by an independent, model-run test of the core. Four threads each added and removed one value, and 20 of 352 removals returned false. An unshared deque did it too.
- **Cause:** the search reads a chunk at a time. If another thread took the element that it had found, it never saw the equal one that was added meanwhile.
- **Fix:** a search that has lost an element and found no other starts again.
- **Test:** `CallbacksIT.aDequeRemovesTheEqualElementThatReplacedTheOneItFound`.
- **Cost:** one more walk for each such loss.
