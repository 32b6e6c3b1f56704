# A move never ended while nodes paused in turn (fixed)

- **Found** by an independent, model-run test of [the fix that caused it](paused-node-in-move-stalls-all.md). No release had it.
- **Showed:** three idle nodes were each paused for 0.8 s in turn, as some node of a large fleet may always be. `oneheap move` had not ended after 100 s. It took 12 s at 5a1543a9f.
- **Cause:** any node that was silent for 0.5 s ended the try, so none could succeed.
- **Fix:** that limit grows by a quarter of the time that the move has waited. One long pause outgrows it, and short ones come to fit.
- **Cost:** a pause that begins late in a long wait holds calls for longer, up to the try's own limit.
- **Test:** `CollapseTest.aMoveAmongNodesThatPauseInTurn`.
