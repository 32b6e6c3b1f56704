# Two reads of one value were two objects

**Found** by a model, in the search for the bugs of `61f5d626`.

This also tells of `library-sees-two-strings`.

- **Showed:** `booking.id == booking.id` was false, a stored `BigDecimal.ZERO` was another zero, and two threads were inside `synchronized (booking.code)`. An `AtomicReference` or an `IdentityHashMap` told two reads of a string apart. A string from the heap was `==` to a `new String` sentinel.
- **Cause:** a copy that is kept as bytes decoded each value at each read, and each fetch made new ones. Only `==` on strings in woven code made up for it.
- **Fix:**
  - `WireLeaf` keeps what it has decoded, and a copy with a boxed field no longer changes in place.
  - `HeapStrings` interned a string when a program first read or stored it, [until that proved too slow](../decisions/strings-without-interning.md).
  - `HeapValues` keeps one weak instance for each other value, and prefers the JDK's constants.
  - `HeapBoxes` treats equal boxes as one for monitors and, if both have been in the heap, for `==`. JLS 5.1.7 lets boxing cache any number, so that is one JVM's behaviour. A box made with `new` stays distinct. `wait` or `notify` on such a box through `Method.invoke` may be refused.
  - A static string that was worked out is interned as its class initializes, or else is `==` to the interned one.
  - `Sentinels` sends a static final `new String` or box with its field's name.
- **Test:** `ValueIdentityIT`.
- **Cost:** an `intern` for each string that is stored, or first read; a weak entry for each other value, and for each duplicate string that is stored. What is read survives with its copy, so young collections move more. A copy kept as bytes is weighed as if it were all decoded too, so a cache holds fewer.

- **Wrong guess:** marking the program's own strings in their `hashIsZero` field, to say that they had been stored. A thread that was hashing one at that instant got 0. Now only a string that has just been decoded is marked, and a stored duplicate has a weak entry.

## A number for each instance

`value-has-no-identity` stayed open for all values at first. But Java lets equal instances stand for each other only if their class is value-based, and `BigDecimal`, `UUID` and `URI` are not.

- `ValueInstances` numbers each instance of a class that lacks the JDK's own `@ValueBased` mark. The JDK's constants and the program's go by name.
- The number, the type and the parts make one flat value. Lambdas had the number wrapped round the value, which doubles the depth, so only the outermost had one. A `UUID` inside an entry needs its own.
- A key is placed by its content, and found by `equals`, so stored maps are unchanged.
- A value that was read with no number never gets one. Otherwise `b.id = a.id` would make two of an older heap's `UUID`.
- A value takes its number along to a shipped section, which may store it.
- `compareAndSet` tells numbered instances apart. That would have lost a decimal in an enum's field or a static table, which each node makes for itself, so those are named too.

Each such value takes about 12 bytes more, for its number and its type. A node keeps two weak entries for it, where it kept one and its encoding.

| 200,000 rows, each with a decimal and a `UUID` | No numbers | Numbers |
|---|---|---|
| The node's processor time to store them | 8.0 and 9.5 s | 10.5 and 11.3 s |
| The same to fetch and read them | 21.0 and 21.8 s | 21.8 and 22.1 s |
| The writer's memory | 204 MB | 259 MB |
| The reader's memory | 184 MB | 259 MB |

Those are two runs each, on three cores of a busy machine, against `6a3c0785`, so other changes count too. The rows had 500 different prices, which had been 500 instances on the reader.

## An attempt to break the numbers

Two nodes stored and compared 31 kinds of constant. With numbers, `compareAndSet` failed for ten that one JVM has once, and that had matched by content.

| Value | Fix |
|---|---|
| A library's decimal or `UUID`, alone, in a table or in an enum constant | The agent hooks the initializer of each library class that mentions such a type, and `StaticValues` names them |
| A decimal deeper in the program's constant, as in a record or a read-only map | The same walk. Each part has a name of its own, so that a library's `==` holds too |
| `BigDecimal.valueOf(5)`, `ZERO.setScale(2)`, a small `BigInteger`, `Locale.forLanguageTag` | What the JDK's factory returns twice counts as the JDK's constant |

Matching by content whenever the expected value has no number would cover more. But a new equal decimal would then match, and in one JVM it does not.
That left `late-static-value-is-two`, which has [its own entry](late-static-value-is-two.md). `StaticValuesIT` shows all of these.

## What is left

For strings and value-based classes the heap stores the content, and not which of two equal instances it was. So if a node stores a second instance, a later fetch gives the first: a library's `==` or a monitor can tell, and for values other than strings and boxes any `==`.
A library's `==` has [since been woven](static-constant-loses-identity.md#asking-everywhere) too. `ValueIdentityIT.twoEqualStringsThatWereStoredAreOne` and `equalStringsBoxesAndTimesFromTheHeapAreOneValue` show it.

The program's own static final values are in [another entry](static-constant-loses-identity.md).

Storing a number with each instance, as lambdas have, was built for strings in "Try storing a number with each string", and removed. That test passed with it.
But a stored static string that has an equal literal was no longer `==` to itself on another node, which the last release got right. 200,000 short strings took 5.2 MB and not 2.6 MB, and 10.4 s and not 5.9 s to store, in one run each on a busy machine.
It was not taken further: it changes how nearly every string is stored, and cannot help those that are stored already.

The other way, `==` is true for two such values that are equal and have both been in the heap, and for one that equals a constant of the JDK's, such as `Duration.ZERO`. [Another entry](equal-values-taken-for-one.md) tells how far that was narrowed.

## Strings that are made with `new` (built in c3ee8242, and removed)

Woven code marked each `new String(text)` and `new String(chars)`, and such a string was stored with a number. That gave it its identity and a shared monitor.
An independent, model-run test of that change found three faults, and the first two were worse than this bug:

- `intern-strips-string-number`: a node that interned its instance stored it again as bare text. Its owner's `compareAndSet` then failed for good.
- `old-node-strips-string-number`: so did a node of 45bfa442 that wrote back what it had read.
- `added-new-string-is-two`: an added field with such an initializer was another string on each node.

## The same, built again

Only `new String(text)`, `new String()` and `new String(text.toCharArray())` are marked, since they have no purpose but to differ. A string from other characters is ordinary data, and should not pay.
The mark is in the byte that every store reads anyway: storing another string took 32 to 37 ns before, and 33 to 38 ns after.

| The earlier fault | Now |
|---|---|
| Interning stripped the number | The first store decides for good. From then on another instance is kept interned, so this one never is |
| An older node stripped it | None is numbered below level 3. One that was stored before stays bare. By hand, nodes of both releases took turns on servers of 0.2.0, and all read it bare |
| An added field's was two | Its value counts as stored bare, as it did |

`NewStringsIT` tests all but the second. Such a string costs about 12 bytes, an `intern` and three weak entries, and has a shared monitor by its number.

**Left:** any other string is stored as its text, so one that was worked out comes back `==` to an equal one. So does a copy that a library or a static initializer makes, unless a static final field gets it.
Telling those apart takes a number for every string, and no design for that without a table is known. `NewStringsIT.soIsOneThatWasWorkedOut` is expected to fail.
Nothing could be deleted: the marks and the woven `==` still serve those strings, and all that are stored already.

## Not chosen

| Option | Why not |
|---|---|
| Interning as a body is decoded | A large array's strings would all be interned on the thread that keeps the lease |
| A weak table for boxes | It triples the memory of a `List<Long>`, and a store cannot tell a boxed field from a primitive one |
| Locking the interned twin of a stored string | A program that locks its own instance and then stores it would lose its exclusion |
| Throwing at `synchronized` on a value | It stops programs that are right on the node that stored it |

Nothing else broke. On three stripes that `6a3c0785` had filled, a node on JDK 25 found all 360 keys of nine kinds, and nodes on JDK 17 and 25 added to its decimals with no loss.
