# A fault split a rendering that wrote to a stream

- **Found** by the model-run check of the promises. Beside a failover, Jackson printed 100 seats free and 1 sold, of 100.
- **Cause:** a fault loses the times of a lock's blocks, so the rendering must take a new moment. Only one that returned its output could start again.
- **Fix:** Jackson's generator holds 8 KB back anyway. `OutputMark` returns it to where the value began, so the rendering starts again, as it also does beside an exposed block.
  A sealed rendering that a fault has split, and that cannot start again, throws.
- **Tests:** `RenderingsInFaultsIT`, and `ExposedBlocksIT.aStreamedRenderingShowsOneMomentBesideAnExposedBlock`.
- **Cost:** each streamed rendering notes six of Jackson's private fields. A version that lacks one is not run again. A page that cannot start again can fail in a failover.
- **Not built:** a buffer of our own. Spring makes the generator itself, and may be in the middle of a document.
