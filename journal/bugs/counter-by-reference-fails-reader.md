# Counting by a method reference failed an unrelated read (fixed)

- **Found** by an independent, model-run test of recent changes to signals.
- **Showed:** two threads added to one unshared meter with `forEach(bytes::addAndGet)`. One was in a slow block, and the other's unlocked read waited 5 s and threw. It was never released.
- **Cause:** a result counted as unused only if the next instruction drops it. A method reference's class just returns.
- **Fix:** a return with no value counts too.
- **Test:** `CountersIT`.
- **Cost:** none.
