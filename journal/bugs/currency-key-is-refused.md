# A `Currency` was refused as a concurrent map's key (fixed)

- **Found** by an independent, model-run test of the clients.
- **Cause:** it has no `equals`, so it was taken for an object with an identity and no id.
- **Fix:** it is placed by its code, as other values are by their parts. That costs nothing.
- **Test:** `EditedKeysIT.aCurrencyIsAKeyLikeAnyValue`.
