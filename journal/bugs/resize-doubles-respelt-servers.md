# `resize` left the servers in a cluster's file twice (fixed)

- **Found by:** an independent, model-run test of the operator's tools.
- **Showed:** if the file said `stripe-0-servers`, no node or command could read it after a `resize`.
- **Cause:** only the spelling that `up` writes was replaced.
- **Fix:** case, separators, `export` and the prefix make no difference, as when the file is read.
- **Cost:** none.
- **Test:** `NewClusterFileTest`.
