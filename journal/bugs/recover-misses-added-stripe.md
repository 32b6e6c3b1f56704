# A recovered stripe did not know of an added one (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** after `recover` from a survivor that had missed the second stripe, the heap did not serve, and its backup had wrong objects.
- **Cause:** the survivor took itself for the only stripe, and so skipped no ids or types.
- **Fix:** `recover` logs the newest list of stripes for each survivor that lacks it, before the record of the recovery. Both records exist at level 1, and older logs replay as before.
- **Test:** the case of this name.
- **Cost:** none known.
