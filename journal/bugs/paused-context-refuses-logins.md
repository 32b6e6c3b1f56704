# A paused Spring context refused logins (fixed)

- **Found by:** a lead from an independent, model-run test of the fix of `crashed-login-loses-cart`, which caused it.
- **Showed:** after Spring 7's `pause()`, each change of a session's id was refused as if the node were stopping.
- **Cause:** a pause stops `IdChanges`, but not the web server.
- **Fix:** `IdChanges` is not pauseable. It costs nothing.
- **Test:** `IdChangesTest`.
