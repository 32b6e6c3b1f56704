# A lagging mirror was itself not safe to stop

- **Found by:** an independent, model-run test of the fix of `safe-to-stop-slow-mirror`, which caused it.
- **Showed:** the probe said no for the one sick server, though the other two served without it.
- **Cause:** it demanded that every mirror keep up, also the one that it was asked about.
- **Fix:** that one may lag.
- **Test:** the case `safe-to-stop-slow-mirror` now asks about both mirrors.
