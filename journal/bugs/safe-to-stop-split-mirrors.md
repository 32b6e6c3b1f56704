# `safe-to-stop` said yes for an active whose mirrors could not take over (fixed)

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** with the link between the mirrors down, the probe passed, and nothing was served once the active stopped. It also passed beside a mirror whose disk had just failed.
- **Cause:** it asked only how far each mirror had copied.
- **Fix:** the active's vitals say whether its mirrors reach each other, and it warns after 10 s if not. A mirror whose disk has stalled is not in step.
- **Test:** `SplitMirrorsIT`, and two stories in `RecoveryTest`.
