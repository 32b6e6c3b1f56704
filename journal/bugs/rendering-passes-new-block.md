# A rendering missed a block that began with it (fixed)

- **Found** by a model, in the work on [slow-rendering-splits.md](slow-rendering-splits.md).
- **Showed:** a rendering printed a reply to a block, and then, under that block's lock, not the block.
- **Cause:** a block on the same node that was first exposed during the rendering's round trip counted as coming after it.
- **Fix:** `Seal.stampOwedTo` always goes by the time at which the moment was chosen.
- **Test:** `RenderingScenariosTest.soItDoesIfTheBlockIsFirstExposedDuringItsRoundTrip`.
- **Cost:** more blocks are owed, so more renderings run again, or split where they cannot. That was not counted.
