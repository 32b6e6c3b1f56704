# In the C locale, `set` took another lock (fixed)

- **Found** by an independent, model-run test of the product's guards.
- **Showed:** `--lock-name "depot Zürich"` saved while the program held that lock, and `locks --name` called it free.
- **Cause:** the JVM puts U+FFFD for bytes that its locale cannot decode, and only `--to` was checked for that.
- **Fix:** every command refuses such an argument. It looks at the bytes that were typed, so a key that really has U+FFFD can still be named.
- **Test:** `MendingIT.anArgumentThatTheLocaleHasGarbledIsRefused`.
