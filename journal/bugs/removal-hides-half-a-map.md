# A walk skipped a removed stripe's entries

- **Found** by an independent, model-run test of moves. A node was paused during a walk over a map of 20 entries, while the heap shrank to one stripe. The loop ended normally after 12.
- **Cause:** the removed stripe's answer was taken to be empty, and merged with answers from before its buckets moved.
- **Fix:** a removal asks the remaining stripes afresh, as a move does. `Scans.onRemoved` is gone.
- **Test:** the case `verification/cases/fixed/removal-hides-half-a-map`.
- **Cost:** one more round trip for each page that is open at a removal.
- **Elsewhere:** a snapshot also took a removed stripe to have answered, and then missed what that stripe had saved. It now asks again, as a rendering's round trip does.
  A watch of a map waited for the removed stripe for ever. `RemovalScenariosTest` shows the snapshot and the watch.
