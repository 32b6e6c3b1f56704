# A lambda hid a hash that differs between JVMs (fixed)

- **Found** by a model-run search for the cause of `added-field-skips-init-method` elsewhere.
- **Showed:** a key that kept `stops.stream().mapToInt(Object::hashCode).sum()` was shared though a stop was a `Class`, whose hash no other node has. Likewise, a field that a transient cache read in a lambda could be written.
- **Cause:** `OwnCode` followed calls, but not lambdas.
- **Fix:** it follows both for these checks, and a method reference that maps a stream to hashes is watched.
- **Left as it was:** the recipes of concurrent maps' keys, and the choice of which transient fields are shared. Stored data depends on both.
- **Cost:** such a key or write now throws, as it does without a lambda.
- **Test:** `LambdaCodeIT`.
