# A purge kept the name of a login that had ended (fixed)

- **Found by:** an independent, model-run test of the operator's tools.
- **Showed:** after a logout, `purge` succeeded, and every new snapshot had the user's name.
- **Cause:** an ended session dropped only its attributes, and the timetable lists it until its old deadline.
- **Fix:** it also drops its user's name, its aliases and its earlier ids. An atomic body that puts it back for the listeners restores those. Its random id stays.
- **Cost:** up to four more fields in the batch that ends a session.
- **Test:** `LoginIndexIT.aPurgeErasesTheNameOfALoginThatHasEndedOrExpired`.
