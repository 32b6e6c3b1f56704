# A worker's and a request's atomic bodies were each half saved (fixed)

- **Found** by a model acting as a tester of the web sessions' fixes.
- **Showed:** both stalled for 5 s and failed, with one's sale and the other's cart saved.
- **Cause:** [the barrier on writes to kept copies](late-change-to-copy-is-lost.md) took the session's lock after the stock's, where the request took it before.
- **Fix:** the barrier is undone.
- **Test:** none, since the code is gone.
