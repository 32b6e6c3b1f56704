# unsent-offer-exposes-block

**Found** by the check of the promises, in about 3% of the renderings beside nested blocks.

- **Showed:** a sealed rendering printed half of a batch, beside a nested block that had told nobody that it was inside.
- **Cause:** every offer of an inner section counted as a saved part of the outer block, also one that was declined or only read. The block's later writes then made it an exposed one.
- **Fix:** a call counts once its receipt says that it saved something. It is still dated from when it left.
- **Test:** `ExposedBlocksIT.norIsOneWhoseOfferOfAnInnerSectionSavedNothing`.

**Again, as `refused-speculation-exposes-block`.** Speculation had copied the old line, so a refused run exposed its outer block. The same check found it, and it has the same fix. Its test is `SpeculationScenariosTest.aRefusedSpeculationDoesNotExposeTheOuterBlock`.
