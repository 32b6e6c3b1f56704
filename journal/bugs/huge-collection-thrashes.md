# A plain collection that outweighs the cache is fetched at each use (open)

- **Found** by a model-run reading of the manual's limits.
- **Cause:** it is one object, and is cached whole or not at all.
- **Left to try:** letting one such object pass the bound. No fix has been built.
- **Test:** `CachedCopiesIT.soIsOneThatExceedsIt` is expected to fail.
