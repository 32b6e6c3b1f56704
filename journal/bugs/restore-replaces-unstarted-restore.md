# A local restore replaces a finished one that was never started (open)

- **Found** by an independent, model-run test of the operator's tools, and then reproduced.
- **Cause:** the fix of [killed-restore-cannot-repeat](killed-restore-cannot-repeat.md) takes that directory for what a killed restore left.
- **Fix:** none yet. A marker file that exists only during a restore told the two apart in a trial.
- **Test:** none yet.
