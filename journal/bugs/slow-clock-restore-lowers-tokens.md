# A restore on a slow clock makes tokens fall at the next one (open)

- **Found by:** an independent, model-run test of the fix of `third-restore-lowers-tokens`.
- **Shows:** a second restore has `--highest-token`, on a clock that is behind by more than the time since the first. A third, within three days, truthfully has `--no-clock-ran-ahead`. Its tokens are lower.
- **Cause:** to the slow clock the token looks like one from a clock that ran ahead, so the restore adds its margin of three days.
- **Why it is open:** the command cannot tell those two histories apart, and the margin covers tokens that nobody saw. Left to try: demand `--highest-token` at every restore of a heap that uses tokens.
- **Test:** the open case of this name.
