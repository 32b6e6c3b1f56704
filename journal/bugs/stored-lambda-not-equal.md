# A stored lambda was not equal to itself

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** `remove` and `contains` missed a lambda in the next JVM, and on the first once the collection had been evicted (`lambda-not-found-again`).
- **Cause:** A lambda is a value with identity's `equals`, and each slot decoded to a new instance.
- **Fix:** `ValueInstances` stores a lambda, a comparator or a registered value with no `equals` with a number, and keeps one instance for each number, weakly. Those that are already stored have no number, and stay as they were.
- **Test:** `LocalStateIT`.
- **Cost:** About 12 bytes for each, and two weak entries on a node while it is in use.

Interning by what a lambda captured needs no new format. But it merges two lambdas that one JVM tells apart, and then cannot remove the second.
