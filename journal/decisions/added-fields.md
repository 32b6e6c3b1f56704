# What a new field holds in an older object

## The problem

A release added `int percent = 100`. Stored carts read 0, as in Java serialization, and were priced at nothing. No JVM has such a cart.

## Telling an absent value from a stored null

A primitive's slot is empty only if its maker lacked the field. A reference's is also empty when it is null.

| Option | Verdict |
|---|---|
| The object is too short to have the slot | A write to a later slot pads it with null. So does an old node, if the new version listed the fields first |
| A marker in each padded slot | Every write must look at the length. It also writes slots that other locks guard, so right programs would be refused for lost updates |
| A marker for a stored null, in fields with an initializer (chosen) | Such a field is seldom null. The type table says which fields do this, so all versions agree, and what earlier releases stored reads as it did |

Only the last was built. A read of a primitive gains one comparison, and a read of a null one look-up in the layout. Neither was timed.

## Finding the value

The constructors' code is read when the heap first meets a reference field, and when a read first finds a slot empty. Weaving a method for each field would have cost every class at each start.
The expression runs in a hidden class, which the agent weaves. An interpreter would have had to repeat what the weaver does to `new ArrayList<>()`.

A constructor that takes the value has no say. So `this(x, y, 100)` and Kotlin's default arguments both give 100.

## Objects that can change

All nodes must get one list, and the first reader may hold no lock.

| Option | Verdict |
|---|---|
| Store it in the reader's own batch | That needs a write lock. A dropped batch would leave the program a list that nothing holds |
| Store it under the object's guard | That would publish the reader's drafts, and could deadlock with an atomic body that keeps the guard |
| Another strand, under the type table's lock (chosen) | No program holds that lock. The batch counts as the reader's, or its own later assignment would be a lost update |

A moment cannot read an object that is younger than itself. A call goes on in a new one. A snapshot would have had to start again for each object, so it is shown unshared ones, and stores them as it ends.

`AddedFieldsIT` and the case `kotlin-property-reads-zero` test this. `VersionsIT` had asserted the old answer.
