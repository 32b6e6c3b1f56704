# The wrong thread heard that its permit was lost

- **Found by:** a model-run reading of the code, and then an independent, model-run test.
- **Showed:** after an expired lease, the lost permit's `release` returned, and that of a new one threw.
- **Cause:** a thread still counted as holding a permit that a worker had released for it, and its release went by the oldest count.
- **Fix:** that of [failed-body-swallows-later-release](failed-body-swallows-later-release.md). Each acquire knows its lease, so a worker's release of a new permit is not taken for a lost one either.
- **Cost:** the same.
- **Test:** `PermitsIT.onlyTheThreadWhosePermitWasLostIsTold`.
