# A purge waited for a follower that was up to date (fixed)

- **Found by:** an independent, model-run test of the operator's tools.
- **Showed:** after a switchover, `purge` waited up to 10 minutes for `backup --follow`.
- **Cause:** a server that the follower had left kept its last claim on the log.
- **Fix:** the follower tells its position to a stripe's other servers every 5 s, on threads of their own, so a silent one delays nothing.
- **Cost:** a short connection to each every 5 s. All of a stripe's servers now keep their log for a follower that has stopped, as the active and the source did.
- **Test:** `PurgedFeaturesIT`.
