# copy-loses-identity-entry: fixed

It came with [keeping dates and decimals as bytes](../decisions/light-values.md), in 03d5de24. 034860e4 was right. `EvictedValuesIT` has the tests.

A node used to keep a weak entry for each such value, and so gave out one instance of it. Those entries were 148 MB of a node's 630 in `shop`. Without them each read may make a copy, which had two faults.

## A time that was hashed before its store

Its copies had another identity hash, so an `IdentityHashMap` missed them. A large box had the same fault, for the same reason, also before 03d5de24.

| Option | |
|---|---|
| **Store such a value with a number**, which picks the instance that a read gives | Chosen. It still equals its like in `==`, compare-and-set and monitors. Few values are hashed, so the rest cost nothing. A box waits for level 3 |
| A weak entry by content for only those times | Another holder's equal time would then read as this one, and lose *its* entry. 034860e4 had that fault |
| Let every time's identity hash follow from its content | Serializing 100,000 equal dates that were never shared would take quadratic time |

## A weak reference was cleared while the program had another copy

Only the collector knows whether a copy is alive, and it tells only a `Reference` to that copy. So an exact answer takes a weak entry for each value, *from before its first read*. Nobody knows by then whether the program will watch it.

| Option | |
|---|---|
| Weak entries for all, as before | Exact. `shop` served half as many requests then, and few programs watch a date or a price |
| Never clear such a reference | Safe, but every `WeakHashMap` with such keys would leak |
| Weak entries from the first such reference on | Misses the copies that were read earlier |
| A filter of the values that had uncounted copies | At `shop`'s rate of new values, a megabyte would be full within minutes |
| Have each copy refer to a token | An `Instant` has no field for a reference, and a decimal shows what is in both of its own |
| **Count copies at first, stop if nothing watches, and resume safely** | Chosen: `CountedCopies` |

A node keeps weak entries for its first 10,000 reads and stores of times and decimals. If the program has made a weak reference to one by then, it goes on for good, and is exact.
Otherwise it stops. A later first reference starts it again, and a reference to a value that may have an uncounted copy is then never cleared. So none is cleared early.

**The price** is memory, in a program whose first such reference comes late. Decimals have rising numbers, so only those that existed by then are kept. Times have none, so all watched ones are kept, for as long as their references are.
The JDK advises against weak references to times, as to all value-based classes. A node that has stopped counting pays one comparison for each decimal that it makes.
`shop` served 25,650 and 21,900 requests a second with the fix, in one run, against 20,000 to 24,000 on another machine before it.

## Left as in 034860e4

Strings and boxes have [the second fault too](weak-text-is-cleared-early.md).
