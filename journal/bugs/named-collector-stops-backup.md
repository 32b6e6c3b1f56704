# A collector named in the environment stopped backups (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** `backup` and `restore` ended with "Multiple garbage collectors selected".
- **Cause:** the script named the serial collector for them.
- **Fix:** it names none. The demo's JVMs and the JUnit cluster's now get that collector only by default.
- **Test:** the case `named-collector-stops-commands`, for the two commands.
- **Cost:** they run with the JVM's default collector. The time was not measured.
- **Left:** `chaos` and `bench` still name one for their nodes.
