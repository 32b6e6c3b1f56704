# A gap in the log shrank an archive's default bound (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** after a gap, the bound fell to 1 GiB, and older moments were deleted.
- **Cause:** a stripe whose copy began again counted as empty.
- **Fix:** a stripe keeps its last known size, and a new size counts before room is made. The bound also goes by the largest heap in the archive, so that emptying a heap by mistake does not delete the moments that could undo it.
- **Test:** `ArchiveTest.aGapInTheLogLeavesTheBudgetAsItWas`. The emptied heap has none.
- **Cost:** a shrunken heap's archive stays large until its large moments have aged out.
