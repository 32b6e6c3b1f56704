# Which reads share a moment

## The problem

At 54028c1 each unlocked read showed the latest copy. A thread that had seen part of a batch went on to see the rest, but
`return free + sold` could read `free` before the batch and `sold` after it. So could `toString`, Jackson and Gson. The node
can now serve reads as of one stamp. This page is about where such a moment begins and ends.

## The unit

| Option | Verdict |
|---|---|
| Leave it to `heap.snapshot` | Every getter over two fields stays wrong until someone notices |
| A moment for each thread, renewed at locks and waits | No brackets, but a pool's thread would begin each request with the last one's moment, since it waits inside the JDK |
| Every woven method | A thread's `run` is the outermost, so this is the option above, at a price for all code |
| **The outermost call on a shared object** | Chosen. An unshared object pays one test of a field |

Renderers call getters one at a time, or read fields, so they need brackets of their own. Those go on the few methods that
every rendering passes through. A stream's terminal operation has one too: a bracket on the spliterator alone misses
`limit`, which advances one element at a time, and all that follows `sorted`.

## The bracket

It is woven in place, not as a wrapper, so stack traces keep their frames. The first API had `leave(outerScope)`. That call can
itself overflow the stack, and leave the thread in a moment for good. Now entering returns a one-element array, and the handler
clears it with no call. A method that can read only one thing gets no bracket.

## Ending a moment early

A method may loop until another thread has done something. Any edge that Java orders should start a new moment, but each one
also lets a call tear. A logger's lock inside `toString` must not. So waits count in all woven code, and unshared locks,
volatiles and polls only in the application's. The hook comes before the wait, and the next read opens the moment, which also
serves a wait that throws.

Reads of an unshared concurrent map are left out. Most go through `Map`, where the weaver cannot tell them from others, and a
lookup in a local cache would tear the call around it.

A rendering ignores waits, since writing to a slow socket waits all the time.

## Long calls

A moment first gave way to a new one at an age of 2 s, for loops that poll in a way that the weaver misses. A getter that
was held up for 2.2 s between two reads then gave a torn sum.

| Option | Verdict |
|---|---|
| Count only time in which the thread runs | A long report runs too, and would still tear |
| Move on when a call reads the same field again and again | A report that reads a rate for each item looks the same |
| Never move on | Java allows it, but a server's loop would serve old data for good, and say nothing |
| **Know a waiting loop by its code, and throw for the rest after 30 s** | Chosen. No clock ever moves a moment |

The 30 s is a guess: long enough for most reports, and short enough to find a missed loop in a first trial. A call that met
an object younger than its moment also moved on silently, and now throws.

## Locks in a rendering

A shared lock first ended a rendering's moment. But a `LongAdder`, a synchronized list and a queue take locks that the program
never sees, so Jackson gave `{"first":0,"part":[1],"second":1}` for two fields that always add up to 0.

| Option | Verdict |
|---|---|
| Skip the lock, as a snapshot does | A getter could no longer write, or guard anything outside the heap |
| Skip only OneHeap's own read locks | Leaves synchronized getters and synchronized lists |
| **Take the lock, and go on reading the moment** | Chosen |

A lock is handed on before its batch is saved, so the rendering must also hide the unsaved batches that the lock puts it behind.
A write under such a lock starts a new moment, and is refused if the getter has read anything old there. A plain call still
moves on at a lock or an atomic.

## Adders, queues and synchronized lists in a call

`free + held.sum() + sold` tears for the same reason. For an hour a call kept its moment at such a read, until it asked the same thing
twice. That was wrong: `queue.peek()` could miss an add that had returned, which one JVM never allows and `fresh` rules out.

| Option | Verdict |
|---|---|
| Keep the moment until the call repeats a question | Breaks `fresh` |
| Give the latest sum, and keep the moment for fields | A call that sees an item in a queue would miss what was written before the `put` |
| Keep the moment if the object has not changed | Still breaks `fresh`, since a synchronized list's lock may guard other fields. And it tears whenever one batch changes both |
| Keep it if the lock's stamp is not above the moment's | Fresh, but any holder raises that stamp, so a program could rely on nothing |
| **Start a new moment, as any lock or volatile read does** | Chosen. `heap.snapshot` reads all three in one |

## Values and arrays

A `List.of` is the JDK's own object, with nothing to tell it from an unshared one. Giving every such stream a moment would put
the limits of a call on streams that run for hours and touch nothing shared at first. Marking each value as it is decoded would cost
a weak entry for each. So the hook looks at the first 16 elements, three levels deep.

The test of arrays found an older fault. A stream asks its source for its characteristics when it is made, and that bound our
late sources at once. So a stream had its elements from one moment, and their fields from the next.

## Forks

A parallel stream's sum was torn 8 times in 57 million. The first guess was a thread that helps with another caller's forks, which
was a fault too, but the sums tore with one reader as well. The table of forks skipped its lookup if `ConcurrentHashMap.isEmpty`
said so. That adds up several counters with no lock, and can say 0 while one thread adds and another removes. `TaskTableTest`
saw that 2 and 5 times in 2 s. The table now keeps an exact count.

## Cost

`CallTimings`, in nanoseconds, one run of each at the same time on a busy 32-core machine.

| | Unshared, before | After | Shared, before | After |
|---|---|---|---|---|
| One field, inside a call | 0.34 | 0.34 | 2.6 | 4.2 |
| One field, outside any call | 0.59 | 0.50 | 2.6 | 49 |
| A method that reads two fields | 0.45 | 0.44 | 4.0 | 55 |
| An element of a stream | 0.64 | 0.66 | 11 | 20 |
| A volatile field | 0.36 | 2.9 | 43 | 93 |
| `AtomicInteger.get` | 0.24 | 2.5 | | |
| A synchronized getter | 16 | 19 | 120 | 160 |

The aims were 5 ns for a cached field and 5% for unshared objects. Plain code meets both. There are two misses:

- The first read of a moment checks the lease, on the monotonic clock and on the wall clock. Without that, a node that was paused or
  suspended serves old data.
- An unshared volatile, atomic or monitor looks up the thread's viewpoint, for 2.5 ns.

## What was wrong at first

- The brackets for serialization and streams existed, but nothing wove them into the JDK. A library method that only slept was
  not woven either.
- `serializeValue` was taken to be under every Jackson rendering. Jackson 3's `valueToTree` bypasses it, which the test showed.
- A `List.of` is a value: the JDK's own object, with nothing to tell it from an unshared one. Its `toString` had no moment,
  so now every collection's is a rendering.

The tests do not race. The reader stops between its two reads, on a pipe, since a latch would start a new moment. Before the node
kept moments, all 28 kinds of read that were then tested showed the batch in part.
