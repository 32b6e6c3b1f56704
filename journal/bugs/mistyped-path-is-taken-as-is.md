# A mistyped path in the cluster's file was taken as it stood (fixed)

- **Found** by an independent, model-run test of the operator's tools.
- **Showed:** `data.dir` took `$HOME/x`, curly quotes, a lone quote and `; comment` as part of a directory's name.
- **Cause:** any text is a legal path.
- **Fix:** such a path is refused with its cause, unless it exists already.
- **Test:** `ConfigurationTest.aMistypedPathIsRefusedUnlessItExists`.
- **Cost:** a directory that really has such a name must be created first.
