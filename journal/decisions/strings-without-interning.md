# Strings without interning

## The problem

Each string was interned at its first read, so that [two reads were one object](../bugs/value-has-no-identity.md) to everyone. A booking request on a node that lacks the session reads 240 strings.
Interning, and the JVM's cleaning of its table, took 30 to 39% of a node's processor time in profiles of `booking`. Every young collection also visits the whole table.

Hardly any of those strings is ever compared with `==`. The least that a read can cost is making the string.

## The design

A string from the heap *stands for* the interned one, and is interned only when its identity is asked for.

| Step | Work |
|---|---|
| Decoding | One byte is set in the string's padding |
| Reading | None |
| Storing | One compare-and-set on that byte. A string whose monitor or hash has been used is interned, and keeps them |
| `==` | Two loads if neither is marked. `equals` if both are, and `intern` if only one is and they are equal |
| Monitor, identity hash, `IdentityHashMap`, serialization | Those of the interned one. A copy keeps that alive, or the hash would change |
| A compare-and-set | After a failure, it tries again if it found a copy |
| A weak reference | It refers to the interned one, which is held until no cached object has that text |

Boxes and the commonest times are marked in their identity hash, which now follows from their content alone. So the copies that are `==` have one hash. Times had cost an encoding and a weak entry each.

## Results

Two runs each of `./oneheap bench booking`, with the commit that removed interning and its parent: 2 nodes of 64 threads, 10,000 sessions, 800 MB heaps, closed loop, under a profiler.
Nodes and servers had two cores each, on a machine with a load of 60 to 85, and the nodes were still compiling. So trust the share in the profile most.

| | Interning | Marks |
|---|---|---|
| Strings' share of the nodes' profile, without the compilers | 30%, 33% | 0.15%, 0.16% |
| Node CPU for each request | 399, 363 µs | 259, 235 µs |
| Requests a second | 5,165, 5,667 | 7,768, 8,258 |
| Median young pause | 135, 115 ms | 101, 99 ms |
| Time in pauses | 3.3%, 3.3% | 6.4%, 5.9% |
| Survivors of each pause | 45, 43 MB | 63, 68 MB |
| Bytes on all links for each request | 1,393, 1,422 | 2,001, 2,009 |

The last three got worse. Equal strings are no longer merged, so more survives. The rise in bytes was not explained.
At full size, with 8 nodes and 100,000 sessions, a closed loop went from 49,000 requests a second to 70,000 and 88,000, and pauses from 100 to 140 ms to 32 to 50 ms.
The change for times came later, and was not measured: `booking` has none.

### Unshared code

Gson round trips with the hooks on, as the tenth percentile of a round's processor time: 27.3, 27.9 and 28.0 ms before libraries' comparisons were woven, and 28.1, 28.2 and 29.5 ms now. That is about 3%.
With no agent it is 18.1 and 18.3 ms, so the agent's other hooks cost far more. The same trial with the Eclipse compiler gave 133 ms before, 121 and 172 ms now, and 168 ms with no agent, which shows only noise. An application's start was not timed.

Three things keep the cost down. A library's `==` was woven only if both sides have types of the JDK, which [gave wrong answers](../bugs/library-type-tells-copies-apart.md). The hook does nothing until the node has joined.
And every copy but a string has been hashed, so one look at an object's header rules out nearly all others.

## Not chosen

Only the first was built.

| Option | Why not |
|---|---|
| Interning only what a filter of the literals lets through | It covered only the program's own code, and failed three tests of `ValueIdentityIT` |
| The old mark, `hashIsZero` beside a hash | It needs the text's hash |
| A mark in the identity hash, as for boxes | It needs random bits, or the JDK's own tables degrade. With 12 of them, one in 500,000 other hashed strings would pass for a copy |
| A mark on the string's array | `new String(copy)` shares that array |
| The text's hash as every string's identity hash | An identity map of many equal strings would be quadratic |
| Interning each string that is stored | A node that makes sessions would still fill the table |
| Holding a watched string softly | It is cleared too early for an idle object, and too late for one that has gone |

## What it costs

- The mark rests on HotSpot's layout of a string. Ten million strings kept theirs on JDK 17 with deduplication and without compressed pointers, and on JDK 25 with compact headers and with ZGC. A second trial, with no agent, found the byte zero in new and archived strings and kept through collections, on JDK 17, 21 and 25: with G1, Serial, Parallel, ZGC and Shenandoah, asking for deduplication, without compressed class pointers, and on 25 with compact headers. A later JVM interns as it decodes, and no test runs that path.
- The JDK's other comparisons and native code now tell a string from its literal, which they did not before. A scan of JDK 17 found 57 comparisons with a constant string in `java.base`, in 19 methods that, by their names, compare strings of their own or have a fallback. It found 778 in `java.desktop` and 271 in `java.xml`, which were not examined. It is a [known issue](../../docs/reference/known-issues.md#identity-and-stored-classes).
- A `BigDecimal` or a `UUID` still takes two weak entries at its first read, and an `Optional` or a `List.of` one. A number of 64 bits has no place in the instance, and the 31 bits of a hash would take some equal decimals for one.
