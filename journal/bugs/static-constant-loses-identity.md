# A stored static constant was another object in every other JVM

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** `seat.holder == Customer.NOBODY` was false in the next JVM, and so were `equals`, look-ups and `compareAndSet`.
- **Cause:** The constant was shared as a plain object, and each other node had its own as well.
- **Fix:** The agent notes what each initializer puts in a static final field. `StaticConstants` stores one as its field's name if it is deeply immutable, and refuses it otherwise. A root's own value is exempt. Copies that are already stored stay copies.
- **Test:** `StaticConstantsIT`.
- **Cost:** A weak entry for each such field, and a look-up for each object that is shared.

A name alone would be a new wrong answer for a constant that holds its node's id: every node would take the stored one for itself. So a shared copy goes with the name, and a node whose constant has other data reads that.

That first covered only objects with no `equals`, and `static-constant-loses-identity` stayed open for the rest. [One rule](#one-rule-for-all) now covers them.
For a constant that is shared as an ordinary object, `ConstantTwins` gives it an identity hash made from its field's name, which the heap keeps. The woven `==` and `compareAndSet` take two with that hash for one, if they have the same data and cannot change. That costs each false `==` a comparison of classes.

A value, such as a time, an `Optional` or a `List.of`, is stored with a hash of its field's name by `ConstantValues`, for about 12 bytes. A library sees the constant itself, unless it was read before its class ran.

The first versions of these fixes broke right programs: see [1](constant-reads-as-readers-own.md), [2](constant-runs-initializer-on-reader.md), [3](two-objects-compare-same.md), [4](equal-values-taken-for-one.md) and [5](early-read-doubles-constant-key.md).

## One rule for all

An immutable constant goes by name. One that can change is refused, unless it is listed or is a root's own value.

| Constant | Earlier reasoning | What decided |
|---|---|---|
| One that can change: an array with elements, an `ArrayList`, a `Date` | A refusal stops every class that starts from a table of defaults. Taking two nodes' for one was built, and [made a new wrong answer](two-objects-compare-same.md) | The same code means a table of defaults in one program, and each node's own mailbox in another. No rule is right for both, so the program must say |
| One with an `equals` | A name takes away its shared lock | A library's `==` saw two objects, in silence. A write under its monitor throws |
| A lambda or a comparator | Not tried | It is named as other values are. Making its copy has run its class's initializer by then |

Three kinds look changeable and are not, so they pass:

- Guava's immutable collections hold arrays. They are judged and compared by their elements.
- Kotlin's `setOf` and `mapOf` make ordinary collections that only their types protect. The weaver sees the call, and treats the field as listed. Kotlin's `==` is `equals`.
- A read-only view is judged by its elements. The stored one follows what it wraps, and keeps the name.

Two have no name to go by. A copy that an earlier release stored is byte for byte an equal object made with `new`. And nothing notes the fields of a library outside the named packages, which would mean weaving every library's initializers. Its [decimals and UUIDs](value-has-no-identity.md#an-attempt-to-break-the-numbers) are the exception.

## An attempt to break it

Of 19 everyday constants, five are refused by this rule. A bare `Arrays.asList`, an `EnumSet` and a `TimeZone` can really change.
A record that holds a read-only view, and a class that caches its hash in a field that is not transient, cannot be told from objects that do.
Each was stored once it had the line that its message gives.

## Asking everywhere

Four holes were left: a view, a value that was read before its class ran, Kotlin's sets and maps, and a library's constants. In the first two the node has a copy beside its constant, and only the program's `==` knew them for one.

| Hole | Fix |
|---|---|
| A library's `==` | It is woven as the program's is |
| An identity hash | A constant and its copies get theirs from the name. Names are now given at once, which deleted the queue of unnamed constants |
| `IdentityHashMap`, serialization, a compare-and-set on an unshared object | `JdkComparisonWeaver`. The last asks only after a failure |
| A monitor | A value's copies use that of the first |
| Kotlin's `setOf` and `mapOf` | They are twins while they are equal |
| A library's constants | They are noted as the program's are. So one that can change is refused, and reading `new Object()` or an empty array runs that library class's initializer |

Returning the node's own view was not chosen: it wraps the node's own collection, and so would miss a change that the writer makes to the stored one.
Putting an early copy into the field as its class runs would not reach the values inside a table.

- **Test:** `StaticValuesIT`, and `Wallet.kt` in the compatibility tests.
