# A follower whose clock had gone back hid its lag (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** it reached no server, and reported a lag of -3,580 s, so no alert fired.
- **Cause:** the lag was the difference of two dates.
- **Fix:** it is the size of that difference, and at least the time that has passed since the last moment or the start.
- **Test:** the case of this name.
- **Cost:** none.
