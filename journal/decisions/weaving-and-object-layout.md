# Weaving and object layout

## The problem

A program's plain fields, arrays and monitors must reach the node, at no cost to objects that are
never shared. What cannot be made right must throw. An earlier throw-away agent had shown that
writing to the real fields lets unlocked readers see half a batch, so shared state lives in
versions beside the object ([node-versions.md](node-versions.md)). That leaves the real fields dead,
and every path that can still reach them is a way to be silently wrong.

## Measurements

Plain timed loops, not JMH, with the real agent and three real servers: the median of seven rounds,
in nanoseconds, on JDK 17 / 25. The 32-core machine had a load average near 58, so trust the ratios
more than the digits. The 16 objects fit in the CPU's cache.

| Operation | No agent | Woven, unshared | Shared, cached |
|---|---|---|---|
| Field read, while following a ring | 0.41 / 0.36 | 0.40 / 0.40 | 3.05 / 4.23 |
| Element of a `long[600]` | 0.32 / 0.32 | 0.33 / 0.32 | 16.5 / 13.5 |
| The same, through a getter each time | 0.39 / 0.35 | 0.53 / 0.35 | 25.7 / 24.9 |
| `synchronized` getter | 5.7 / 5.7 | 29.0 / 37.5 | 204 / 188 |

An earlier run, at a load average of 85, gave 4.18 / 5.13 for the shared field. The target is 5.
The shared lock misses its target of 150. An empty program took about 0.5 s with the agent and
0.08 s without, on the same busy machine.

## Fields

A class gets one handle field, and a static getter and setter for each field. An accessor passes a
constant field number, and a table for the concrete class turns that into a slot. Slots cannot be
constants, because another version of the application may have numbered them first.

Sharing clears the real references. Otherwise the node that made a graph keeps all of it alive,
whatever its cache evicts. A getter that reads null therefore looks at the handle a second time,
and only that path has a fence.

Shells were first made with Objenesis, and fields cleared by reflection. Both failed. Objenesis
needs `jdk.unsupported`, which a program in a named module does not resolve. Reflection cannot clear
a record, so a cached array of records kept their byte arrays past eviction. The JDK's internal
`Unsafe` does both. It is exported to one class in a private loader, since an export to the class
path would reach the application.

## Monitors

A shared object is locked through a private stand-in, because the throw-away agent made 460
releases a second on the real monitor and 30,000 on a stand-in.

That agent released before `monitorexit`, which needed a second handler for each block. Here the
lock is taken before `monitorenter` and released after `monitorexit`. The only change to the
exception table is that the block's own handler skips the release. C2 still compiles the result.

The first version kept the stand-in in the compiler's variable. javac types that as `Object`, but
ecj gives it the locked expression's type, and Kotlin's frames keep it after the block. The stand-in
now has its own variable. A test weaves and verifies Guava, Gson, AssertJ, Netty's buffers, Kotlin's
standard library and ecj. It found one more shape, in Kotlin's inline functions.

**Sharing an object while another thread is inside its monitor.**

| Option | Verdict |
|---|---|
| Refuse, or wait for the monitor | Fails or deadlocks a legal program |
| Have recalls take the real monitor, as the throw-away agent did | The node's core would have to block on application monitors |
| **A proxy strand holds the new lock until that thread leaves** | Chosen |

The sharer must find such threads, so each keeps a stack of the monitors that it is inside. That
stack, with a fence on the way in and another on the way out, is why an unshared monitor costs more
woven than plain. The plain figure is probably flattered too, since the JIT can merge its locks.
Only graphs with a class that was ever locked unshared pay for the search.

A write can still slip between the image and the handle. The fields are compared afterwards, and a
difference throws. Replaying the write was rejected: the writer may already have read the older
value back and computed from it.

## Arrays

An array has no field for a handle, so a weak identity table holds it, behind a filter by element
type and length. The array must keep its handle alive and the handle its array, which a weak table
cannot express.

| Option | Verdict |
|---|---|
| Strong both ways | Nothing is ever collected |
| The table holds the handle weakly | An array that no batch has carried yet loses its contents |
| The handle holds the array weakly | Every collection throws away the arrays of cached objects |
| **Strong while the node caches it, weak after** | Chosen. A sweep unpins evicted arrays once a second |

Unwoven code sees only real elements. Weaving array access in every library would fix that for
libraries, though not for the JDK, at the price of rewriting every class at start-up. It was not
tried. Instead a known JDK callee gets a copy that is written back, other array parameters throw,
and an array that leaves as an `Object` or from a getter has its real elements refreshed. A library
that keeps or writes such an array was a hole, until [libraries were woven too](weaving-libraries.md).

`Arrays.setAll` was first lent a copy like the rest. That is wrong for a generator that reads
earlier elements, so it now stores directly.

Most of a shared element's cost was the node assembling a packed slot byte by byte. A trial with
`byteArrayViewVarHandle` took it from 16.5 / 13.5 ns to 4.6 / 6.3, and the node now does that.

## What to weave

Weaving only the named packages would let a test or a main class in another package read dead
fields. So any class whose bytes mention a named package has its code woven too. Every other
library had just its reflection hooked at first. Trials beside JaCoCo (in either order), Mockito and Jackson
3, and with 5,000 virtual threads, gave the right results.

The JVM ignores a transformer's exception and loads the class unwoven. So a method that cannot be
woven becomes a throw, and a class that cannot be read becomes a class file that the JVM rejects.
