# cache-miss-fails-task

- **Found by:** an independent, model-run test of the fixes to web applications and caches.
- **Showed:** each `@Cacheable` miss in a task undid the task, and one with 30 misses failed for good.
- **Cause:** the fix of [cache-misses-deadlock-tasks](cache-misses-deadlock-tasks.md) saves a mark on another thread. The task's call reads one moment, and then read that mark, which is younger.
- **Fix:** the thread that saves the mark also judges it, so the body only compares its identity. The call then starts a new moment, as after a lock, since the key may be newly shared too.
- **Test:** `CachingIT`, with `CacheChecks.missesInTask`.
- **Cost:** none.
