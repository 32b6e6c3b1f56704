# Collections

The problem: `ArrayList`, `HashMap` and `ConcurrentHashMap` must work as written, stay fast while unshared,
and ship one element when one changes. Eight more classes must not mean eight more copies of that logic.

## One generator, few backings

Woven code creates a subclass of the JDK's class. Any method that it fails to override reads an empty
superclass and is silently wrong, and Java 21 added methods whose types code for 17 cannot name. So the
subclass is generated at run time from the running JDK's methods, and forwards by name to a backing. A method
with no counterpart throws. Handwritten subclasses were not tried.

The JDK calls its own overridable methods in places that we did not expect. Tests found two:

- `TreeMap`'s key set asks the map for ranges and casts them to a private class. It got our guards, and threw
  `ClassCastException` on an unshared map. The key set now comes from a range of the whole map.
- On 25, `LinkedHashMap.entrySet` calls `sequencedEntrySet`, so no linked map could be shared there. That led
  to `EveryMethodIT`, which finds its methods by reflection.

## HashMap: an index that only grows

Hash codes differ between JVMs, so entries sit at plain positions and each node keeps its own index. Threads
read different versions at once. The options, weighed but not timed:

| Option | Verdict |
|---|---|
| One exact index, moved between versions under a lock | Runs a program's `hashCode` under our lock, and serialises readers |
| A persistent trie for each version | Allocates on every change, and needs each removed key's old hash |
| One table of candidate positions that only gains entries | Chosen. Readers check a candidate against their own version, so there is no lock |

Comparing versions slot by slot misses a key that was removed, changed and put back in the same slot. Each
entry therefore carries a mark of its insertion. At first that was a count. But `heap.atomically` can undo an
insertion that is already indexed, and the next one then has the same number: a test lost a key that way. The
mark is now 64 random bits, which took an insertion from 39 bytes to 46.

## ConcurrentHashMap: a failure midway through sharing

A populated map is saved in many batches. The first design marked the map incomplete until the last, and other
nodes refused it meanwhile. Testing it against a full store showed that the caller's other writes were
published, though the exception said they were dropped. Reading the code showed worse: a second attempt to
store the map, or an object that held it, succeeded at once, since both had handles by then.

| Option | Verdict |
|---|---|
| Save the entries before any object gets its handle | Keys that are compared by identity hash by their ids |
| Finish every failed map at each later store on the node | One abandoned map that does not fit would fail every write |
| Hold back only the objects that lead to the map | Chosen. It costs a field read for each stored reference, and the mark is gone |

In an atomic body, `size`, iteration and `clear` missed the body's own new entries, because they ask a server.
They now add the buckets that the thread has drafted.

## ConcurrentHashMap: how far to ask ahead

Scans and bulk writes first used fixed windows of 1,024 and 512 buckets. The cache resists scans, so a small
one evicted what had been fetched ahead before its turn came. The first test passed all the same, only slowly.
The window is now one object for each 16 KB cached, and the test counts faults. With 30,000 entries and a
2 MB cache:

| | Fixed windows | Sized by the cache |
|---|---|---|
| `putAll` | 49.7 s, 20,425 batches | 4.2 s, 551 batches |
| Sum of the values | 14.1 s, 27,694 faults | 1.7 s, 0 faults |
| `clear` | 2.2 s, 84 batches | 3.8 s, 523 batches |

A bulk write holds many buckets' locks. Taking them in id order would not stop a deadlock with a `compute`
function that takes another lock, so it waits only for the first and adds those that are free.

## What a subclass cannot do

`PriorityQueue.spliterator()` is final and reads the private array. `EnumMap`, `EnumSet` and `BitSet` read the
private state of their arguments, and `EnumSet` cannot be extended. Rewriting woven call sites would not reach
libraries, so all four were refused at first. The options, weighed but not timed:

| Option | Verdict |
|---|---|
| Find all four by identity, as the atomics are | Every instance in the JVM pays a lookup, and inherited methods such as `stream` cannot be made to read one version |
| Subclasses, and rewrite only the JDK's methods that get past them | Chosen. An argument that is shared is replaced by a copy. `EnumSet` and `BitSet` are found by identity |

`BitSet` was a subclass at first (73f6d18). But it is no collection, so a library such as Gson knows it only by its
exact class, and would have met a stranger even in a program that shared none. The price: a shared `get` went
from 7 to 41 ns, and an unshared one from 5 to 56 ns on a node that shares any.

A priority queue could be a sorted list, which ships exactly one element. It is the JDK's heap instead, which
ships up to 17 of 100,000 but gives ties and iteration the order that one JVM would, and moves no other slots.

An enum map's entries are in no order. Sorting them by ordinal would have broken when a deploy reorders the
constants. Asking that question showed that a `TreeSet` of constants did break, silently; it now throws.

The JDK's synchronized wrappers lock a real monitor in code that is not woven, so woven code gets a proxy
that takes the shared lock. One handler serves all eight interfaces and their views, on any JDK. The price is a
reflective call on each use, shared or not, which has not been timed.

## Lambdas as comparators

| Option | Verdict |
|---|---|
| Make every lambda serializable | It is found again by a name such as `lambda$new$0`, which in the next version may be another lambda: a silently wrong order |
| Store the target method's name | The same for lambdas, and the heap could make a node call any method |
| Hash the class file when the lambda is shared | A deploy may have replaced the jar under the running JVM |
| The weaver moves each creation into a method, marked with a hash of the code | Chosen. It costs nothing at run time, and a node can make only what its own code makes |

The JDK's combinators are taken apart by their captured fields, which are found by looking for marked arguments in a
sample. The same access to private fields replaced a trick that found what an unmodifiable view wraps.

## Measurements

All on JDK 17 and a shared 32-core Xeon whose load average was about 60, so they are rough. They come from
plain loops in a throw-away program, not JMH.

Three million entries (a string key, a record value), one thread, a 32 MB cache and a 512 MB Java heap:

| | Time | Java heap in use after a collection |
|---|---|---|
| `putAll`, 10,000 at a time | 117 s; 107 bytes sent for each entry | 82 MB |
| 20,000 random `get`s on a new node | 10.8 s; 78 bytes received for each | 15 MB |
| Sum of all values on a new node | 45 s, no faults | 108 MB |

Nanoseconds for each element or call, on 1,000 elements, best of 60 rounds:

| | No agent | Unshared | Shared, cached |
|---|---|---|---|
| `ArrayList.get` | 1.0 | 1.0 | 7.8 |
| `ArrayList`, for-each | 1.0 | 1.2 | 7.6 |
| `new ArrayList` and 10 adds | 47 | 110 | |
| `HashMap.get` | 5.9 | 7.1 | 22 |
| `HashMap`, for-each over entries | 4.6 | 11.7 | 16 |
| `ConcurrentHashMap.get` | 5.0 | 8.0 | 221 |
| `TreeMap.get` | 120 | 96 | 182 |
| `TreeMap.tailMap(key).firstKey()` | 121 | 194 | 226 |

Unshared maps iterate more slowly than we expected, even over values, where the loop gets the JDK's own
iterator (10.2 against 4.2). In the one compilation that we read, C2 did not inline `values()` or `next()`.
A shared `ConcurrentHashMap.get` takes the node's mutex three times: for the handle, the lock and the release.

A removal and an insertion under a lock, on 100,000 elements, before the release (median):

| List, at its end | `HashMap` | `LinkedHashMap` | `ArrayDeque`, poll and offer | `TreeMap` |
|---|---|---|---|---|
| 10 µs | 21 µs | 41 µs | 382 µs | 611 µs |

The last two are the cost of moving the later slots.

## How long the conformance suites take

`ConformanceIT` took 50 s for 11 collections. With 15, and the suites that wait for disks cut into 12 slices, it
took 44, 63 and 68 s as the machine's load varied. A second node for those suites gave 42 s, which is within that
noise, so it was not kept. The node used over two minutes of CPU time; `TreeMap` alone has 59,124 tests, run twice.

## Entries that follow their map

An entry was a copy, so it missed a later `put`. Reading the map at each `getValue` would let other threads' changes into an
iteration. So an entry reads again only after its thread has written, or under a lock that it has taken since.

Programs copy the entries, clear the map and put them back, and the JDK's old entries then keep their values. A hashed map's marks
show that, and a sorted map counts its clears. A sorted map's entry follows a key that is removed alone and put back; `TreeMap` leaves that case open.
