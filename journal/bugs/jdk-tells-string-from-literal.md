# Swing told a stored string from its literal (partly fixed)

- **Found** by an independent, model-run test of the manual's limits. A label ignored a change of the property `"text"` if that name came from the heap.
- **Cause:** [strings are no longer interned](../decisions/strings-without-interning.md) as they are read, and the JDK's `==` was not woven.
- **Fix:** it is woven, as a library's is, in each `java.*` module but `java.base` and `java.instrument`.
- **Not built:** interning the arguments of calls into the JDK. That would miss a string that enters as a result or inside an object, and would intern every parameter of an SQL statement.
- **Native methods** are passed the interned string for one that has been in the heap.
- **Still open:** a string that native code finds in a field, an array or a result, and the `==` of `java.base` and the `jdk.*` modules.
  A scan of JDK 17 and 25 found 38 and 34 methods of `java.base` that compare a `String` with `==` and call no `equals`. Going by their names, they compare the JDK's own strings or take a short cut. A short cut on an `Object`, as in `Objects.compare`, shows only with a comparator that breaks its contract.
- **Cost:** those modules' classes pass through the weaver as they load, and each `==` in them is a call. A native call interns each such argument. None of this was timed.
- **Tests:** `JdkComparisonsIT`, whose second test is expected to fail, and the case `native-tells-string-from-literal`.
