# A cache's miss waits for a paused node that evicted other keys (open)

- **Found** by an independent, model-run test of the fix of [cache-miss-collapses](cache-miss-collapses.md), which caused it.
- **Showed:** a node evicted in 100 atomic bodies, and was paused 2 s later. Another node's longest miss took 2,984 ms, against 17 ms before that fix.
- **Cause:** the evictor's warnings and grants stay until a miss removes them, under a write lock.
- **Fix:** none was tried. The evictor could remove them once it is idle. The earlier fix stays, since the collapse needed no fault.
- **Test:** none yet.
