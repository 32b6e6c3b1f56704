# `recover` takes two changes of address for a removal (open)

- **Found** by an independent, model-run test of the operator's tools, in the second fix of [recover-misses-added-and-removed](recover-misses-added-and-removed.md), which caused it.
- **Showed:** a survivor that had missed two `stripes readdress` and a move to its stripe was refused, with nothing changed.
- **Cause:** any two further editions of the list count as a stripe that came and went.
- **Fix:** none was finished. The list could count its removals. The earlier fix stays, since its bug lost data in silence.
- **Test,** expected to fail: `ServerDisksTest.soIsOneThatAlsoMissedTwoChangesOfAddress`.
