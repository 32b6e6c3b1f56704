# Two reads of one value were two objects

**Found** by a model, in the search for the bugs of `61f5d626`.

This also tells of `library-sees-two-strings`.

- **Showed:** `booking.id == booking.id` was false, a stored `BigDecimal.ZERO` was another zero, and two threads were inside `synchronized (booking.code)`. An `AtomicReference` or an `IdentityHashMap` told two reads of a string apart. A string from the heap was `==` to a `new String` sentinel.
- **Cause:** a copy that is kept as bytes decoded each value at each read, and each fetch made new ones. Only `==` on strings in woven code made up for it.
- **Fix:**
  - `WireLeaf` keeps what it has decoded, and a copy with a boxed field no longer changes in place.
  - `HeapStrings` interns a string when a program first reads or stores it.
  - `HeapValues` keeps one weak instance for each other value, and prefers the JDK's constants.
  - `HeapBoxes` treats equal boxes as one for monitors and, if both have been in the heap, for `==`. JLS 5.1.7 lets boxing cache any number, so that is one JVM's behaviour. A box made with `new` stays distinct. `wait` or `notify` on such a box through `Method.invoke` may be refused.
  - A static string that was worked out is interned as its class initializes, or else is `==` to the interned one.
  - `Sentinels` sends a static final `new String` or box with its field's name.
- **Test:** `ValueIdentityIT`.
- **Cost:** an `intern` for each string that is stored, or first read; a weak entry for each other value, and for each duplicate string that is stored. What is read survives with its copy, so young collections move more. A copy kept as bytes is weighed as if it were all decoded too, so a cache holds fewer.

- **Wrong guess:** marking the program's own strings in their `hashIsZero` field, to say that they had been stored. A thread that was hashing one at that instant got 0. Now only a string that has just been decoded is marked, and a stored duplicate has a weak entry.

## What is left

The heap stores a value's content, and not which of two equal instances it was. So if a node stores a second instance, a later fetch gives the first: a library's `==` or a monitor can tell, and for values other than strings and boxes any `==`.
A library also tells apart the equal boxes of two slots, or of two fetches. `ValueIdentityIT.aSecondEqualInstanceOutlastsAnEviction` shows it.

The program's own static final values are in [another entry](bug-static-constant-loses-identity.md).

Storing a number with each instance, as lambdas have, was built for strings in "Try storing a number with each string", and removed. That test passed with it.
But a stored static string that has an equal literal was no longer `==` to itself on another node, which the last release got right. 200,000 short strings took 5.2 MB and not 2.6 MB, and 10.4 s and not 5.9 s to store, in one run each on a busy machine.
It was not taken further: it changes how nearly every string is stored, and cannot help those that are stored already.

The other way, `==` is true for two equal values that have both been in the heap, and for one that equals a constant of the JDK's, such as `BigDecimal.ZERO`. [Another entry](bug-equal-values-taken-for-one.md) tells how far that was narrowed.

## Not chosen

| Option | Why not |
|---|---|
| Interning as a body is decoded | A large array's strings would all be interned on the thread that keeps the lease |
| A weak table for boxes | It triples the memory of a `List<Long>`, and a store cannot tell a boxed field from a primitive one |
| Locking the interned twin of a stored string | A program that locks its own instance and then stores it would lose its exclusion |
| Throwing at `synchronized` on a value | It stops programs that are right on the node that stored it |

**Left to try:** a number with each value that is not a string. It would change how every time, decimal and box is stored, and has not been built. For strings the attempt above failed, and what is stored already cannot be helped.
