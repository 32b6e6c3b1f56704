# A stored static constant was another object in every other JVM

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** `seat.holder == Customer.NOBODY` was false in the next JVM, and so were `equals`, look-ups and `compareAndSet`.
- **Cause:** The constant was shared as a plain object, and each other node had its own as well.
- **Fix:** The agent notes what each initializer puts in a static final field. `StaticConstants` stores one that compares by identity as its field's name if it is deeply immutable, and refuses it otherwise. A root's own value is exempt. Copies that are already stored stay copies.
- **Test:** `StaticConstantsIT`.
- **Cost:** A weak entry for each such field, and a look-up for each object that is shared.

A name alone would be a new wrong answer for a constant that holds its node's id: every node would take the stored one for itself. So a shared copy goes with the name, and a node whose constant has other data reads that.

An empty array goes by name too. One with elements, and a constant with an `equals`, are shared as any other object. A refusal would stop every class that starts from a table of defaults, and a name would take away a lock and writes that are right today.
`ConstantTwins` gives an object with an `equals` an identity hash made from its field's name, which the heap keeps. The woven `==` and `compareAndSet` take two with that hash for one, if they have the same data and cannot change. That costs each false `==` a comparison of classes.

A value, such as a time, an `Optional` or a `List.of`, is stored with a hash of its field's name by `ConstantValues`, for about 12 bytes. A library sees the constant itself, unless it was read before its class ran.

The first versions of these fixes broke right programs: see [1](bug-constant-reads-as-readers-own.md), [2](bug-constant-runs-initializer-on-reader.md), [3](bug-two-objects-compare-same.md), [4](bug-equal-values-taken-for-one.md) and [5](bug-early-read-doubles-constant-key.md).

## What is left

| Constant | Why |
|---|---|
| One that can change: an array with elements, an `ArrayList`, a `Date` | Taking two nodes' for one was built, and [made a new wrong answer](bug-two-objects-compare-same.md). The same code and data mean a table of defaults in one program, and each node's own mailbox in another, so no rule is right for both |
| One with an `equals`, to a library's `==` | Reading the node's own instance would end that, but the stored one has a shared lock and the node's own has none. A program that locks it is right today |
| A copy that an earlier release stored | It has no trace of its field, and is byte for byte an equal object made with `new` |
| A lambda, and a library's constant | Not tried. A library's initializer is not woven, so nothing notes its fields |

**Left to try:** noting the fields of a library's initializers, which means weaving every library's class and running its initializer on readers; and naming a lambda by its field. The first three rows have no fix left.
