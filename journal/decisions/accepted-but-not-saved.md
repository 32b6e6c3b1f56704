# State that a store accepted and did not save

## The problem

Each of these stored with no error and was wrong on the next node:

| Stored | Read back |
|---|---|
| A Guava multimap or list, a `CircularFifoQueue` | Empty, or `NullPointerException`. Eight of 14 library collections failed so |
| 100 keys that keep `Objects.hash(anEnum, n)` in a field, from each of two JVMs | 200 keys |
| A relative `URI` with a colon in its first segment | Unreadable, or another URI |
| A write inside an `equals` that `queue.remove` called | Dropped |
| An array element set by `java.beans.Statement` | Dropped |

## Transient fields

`transient` means both "not state" and "state that I serialize myself".

| Option | Why, or why not |
|---|---|
| Share every transient field | Loggers, threads and caches would be refused, and `transient` is the remedy that our own errors give |
| Refuse a class with a transient field and `writeObject` | Safe, but it refuses nearly every library collection. It also misses a base class whose subclass does the serializing, as with Guava's multimaps |
| Store the serialized form | Each change would send the whole collection, and its elements would lose their identity |
| **Read the class file, and share the fields that hold state** | Chosen. A collection's fields all count, but for cached views. Elsewhere only those that the serialization methods read |

The rule is a guess from code, so its direction matters. A field that is shared needlessly throws, when
it is written with no lock or holds something unshareable. One that is wrongly left out is silent. So
collections share by default.

Sharing the fields was not enough. Tables compare cells with a static marker, which differs on each
node, so markers travel by name. Guava's entries extend the JDK's `SimpleImmutableEntry`, whose two final
fields are filled when an entry loads.

Of the 26 collections in `LibraryCollectionsIT`, 25 are as in one JVM; the mutable ones are filled from two nodes.
`LinkedListMultimap` is refused: its nodes extend `SimpleEntry`, whose value the JDK's code changes.

## Hashes

| Option | Why, or why not |
|---|---|
| Work out kept hashes again on each node | Nothing says how, and a table's layout would have to be rebuilt too |
| Refuse every key that keeps a hash | Most are sound: they hash strings and numbers |
| **Hash enums by name, and refuse the rest** | Chosen. An enum is the usual cause, and Java promises nothing about its hash |

Only enums of the named packages and of `java.time` change, and only those that load after the agent, since
the JDK may have others in tables already. A `HashMap.get` on an enum key went from 2.6 to 5.2 ns, and from
3.9 to 8.4 ns on a `DayOfWeek` (best of 15 loops, on a busy machine, so rough).

The refusal watches what a key or a table hashes. A key is often built before it is shared, and has no
room for a mark, so one bad part refuses that key's class on that node.

## The rest

- A `URI` and a registered value are parsed back at the store, and compared. The JDK's parsers misread
  some of its own `BigDecimal` and `ZonedDateTime` texts, so those are read differently and stored as before.
- A queue's search counted as a release only if it removed something. It now publishes if the thread
  holds no other write lock, whose release would do that.
- The three classes of `java.beans` that use reflection for a caller get a library's hooks.
- `Unsafe` was guarded only where an offset was made. Each access now compares its offset with the shared fields'.

## What is left

Native code that finds an object by itself. A table that hashes
in a helper of another class, under a name without "hash", is not recognised as one.
