# cached-future-refused-in-snapshot

- **Found by:** an independent, model-run test of the fixes to web applications and caches.
- **Showed:** a `@Cacheable(sync = true)` method with a future threw `UnlockedWriteException` if it missed in a snapshot, or wrote to its own argument.
- **Cause:** the fix of [evicted-future-is-cached](evicted-future-is-cached.md) wrote a mark on the caller's thread before the method ran, which also shared the key.
- **Fix:** in a snapshot, another thread saves the mark. A key with a changeable part is marked under a stand-in made of its hash, and shared only with the result. Evictions and puts remove the stand-in too.
- **Test:** `CachingIT`, with `CacheChecks.futureInSnapshot` and `loaderWritesArgument`. `evictionByChangeableKey` guards the earlier fix.
- **Cost:** two more saves for a miss with such a key, and a second scan for a clear. A result is not stored if its method changed the key's hash.
  Unshared keys that compare by identity have one stand-in, so evicting one drops the others' running loads. A node of 45bfa442 removes no stand-in when it evicts one key.
