# Fixes of identity changed `==` in programs that had been right

Found by a model that ran one program of 25 comparisons and calls on a plain JVM, on release `61f5d626` and on the fixes since. Twelve answers had gone from right to wrong.

| How it showed | Cause | Fix |
|---|---|---|
| Two local boxes of 1000 were `==`, and so were a local and a stored one | All equal boxes counted as one | Only two that have both been in the heap do. `HeapBoxes` marks those in their identity hash |
| A stored `0.0`, time or `BigDecimal` was `==` to any equal static constant, such as `NO_PRICE` | Nothing stored said which instance it was | `ConstantValues` stores a constant with a hash of its field's name |
| A constant `new BigDecimal(0)` read back as `BigDecimal.ZERO` | The JDK's constants went first | The same |
| A stored string was not `==` to the enum's label, the table's element or the static that it came from, if those were worked out | Only a static final string with no equal literal stood for its text | `StaticTables` lets them all do so, as the last release did |
| `compute` on an unshared `ConcurrentHashMap` threw if its function left the key unfit to hash | `SignalHooks` hashed the key again afterwards | A key that throws counts as any key |

- **Test:** `ValueIdentityIT`, `StaticConstantsIT` and `IdentityIT`.
- **Cost:** About 12 bytes for each stored constant value. A compare-and-set for each box that is stored or first read. An `intern` for each static string.

Strings are not stored with a name, since those that the last release stored have none, and were `==` to their constants. So a static string that was worked out is also `==` to an equal literal.
One that comes straight from `new String` or a new `StringBuilder` is meant to differ, and travels by name.

A string in an unshared object that no static holds stays apart from the heap's. Each node has its own such object, and two of them in one JVM would have two strings too.

Equal boxes still share a monitor, stored or not. A box that was locked as its own and then stored would otherwise not keep out a thread that locks the stored copy, which loses updates. Java allows the shared monitor, and gives it to small numbers anyway.
A key's `hashCode` is still called up to three times more than the map calls it, which that method's contract allows.
