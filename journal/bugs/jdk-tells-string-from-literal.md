# Swing told a stored string from its literal (fixed)

- **Found** by an independent, model-run test of the manual's limits. A label ignored a change of the property `"text"` if that name came from the heap.
- **Cause:** [strings are no longer interned](../decisions/strings-without-interning.md) as they are read, and the JDK's `==` was not woven.
- **Fix:** it is woven, as a library's is, in each `java.*` module but `java.base` and `java.instrument`.
- **Not built:** interning the arguments of calls into the JDK. That would miss a string that enters as a result or inside an object, and would intern every parameter of an SQL statement.
- **Left:** native code, and `java.base`, whose comparisons with literals were examined before.
- **Cost:** those modules' classes pass through the weaver as they load, and each `==` in them is a call. Neither was timed.
- **Test:** `JdkComparisonsIT`.
