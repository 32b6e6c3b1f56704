# `MessageFormat` printed nulls for a shared array (fixed)

- **Found** by an independent, model-run test of the clients, with an array whose static type was `Object`.
- **Cause:** of the `java.*` packages, only `java.io` was taken to look inside an `Object`.
- **Fix:** all are, but for `java.lang` and `java.util`, whose few such methods are listed.
- **Cost:** a test of the argument's class, in such calls.
- **Test:** `ArraysIT.aFormatReadsAnArrayThatItIsGivenAsAnObject`.
