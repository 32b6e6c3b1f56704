# Swing told a stored string from its literal (partly fixed)

- **Found** by an independent, model-run test of the manual's limits. A label ignored a change of the property `"text"` if that name came from the heap.
- **Cause:** [strings are no longer interned](../decisions/strings-without-interning.md) as they are read, and the JDK's `==` was not woven.
- **Fix:** it is woven, as a library's is, in each `java.*` module but `java.base` and `java.instrument`.
- **Not built:** interning the arguments of calls into the JDK. That would miss a string that enters as a result or inside an object, and would intern every parameter of an SQL statement.
- **Native methods** are passed the interned string for one that has been in the heap.
- **That left** a string that native code finds in a field, an array or a result, and the `==` of `java.base` and the `jdk.*` modules.
  A scan of JDK 17 and 25 found 38 and 34 methods of `java.base` that compare a `String` with `==` and call no `equals`. Going by their names, they compare the JDK's own strings or take a short cut. A short cut on an `Object`, as in `Objects.compare`, shows only with a comparator that breaks its contract.
- **Cost:** those modules' classes pass through the weaver as they load, and each `==` in them is a call. A native call interns each such argument. None of this was timed.

## Reading a literal as itself

The agent lists the literals of each class of the named packages as it loads, and a decoded string with such a text is replaced by the literal. That needs no new stored form, and also serves what is stored already.

A tag on each stored literal was not built. Servers and nodes rely on equal values having equal bytes, and a wrapped value would send every `state = "OPEN"` through the sharing of graphs.

| The look-up | To decode a string that is no literal |
|---|---|
| None | 10 to 12 ns |
| A filter of one bit for each literal, on the new string's length and three characters | 26 to 32 ns |
| Three bits of one word, on four characters | 23 to 29 ns |
| The same, on the bytes that the string is made from | 14 to 17 ns |

Those are the best of 300 rounds over 100,000 strings of 6 to 23 characters, with up to 20,000 literals, in two or more runs each on a busy machine.
The wrong guess was that false hits cost the time: an empty filter was as slow. Reading the string that had just been made did.
A booking that fetches its session decodes 240 strings, so by this it pays about 1.4 µs of its 240 µs. The whole job was not timed again.

- **Left:** a text that only the JDK or a library has as a literal, or whose class loads after the string was decoded, is still a copy to that code. So are two reads of a string that is no literal.
- **Tests:** `JdkComparisonsIT`, whose last test is expected to fail, and the case `native-tells-string-from-literal`.
