# One slow mirror stopped every backup (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** with one mirror's link slower than the load, `backup` failed after a minute, and a follower lagged and then ended.
- **Cause:** mirrors were ranked by their warnings, and one that lags has none. A follower never left a source that still sent anything.
- **Fix:** a source must reach the active's position within a second. Otherwise the other mirror is used, and then the active. A follower whose copy takes long asks its source how far it has got, and leaves one that lags.
- **Test:** the case of this name.
- **Cost:** up to a second for each slow mirror before a copy begins.
- **Left:** `status` does not warn of such a mirror.
