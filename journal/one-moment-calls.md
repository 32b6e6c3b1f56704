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
lookup in a local cache would tear the call around it. The age limit of 2 s bounds what is missed.

A rendering ignores waits, since writing to a slow socket waits all the time.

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
- A `List.of` is a value: the JDK's own object, with nothing to tell it from an unshared one. Its `toString` has no moment.

The tests do not race. The reader stops between its two reads, on a pipe, since a latch would start a new moment. Before the node
kept moments, all 28 kinds of read that were then tested showed the batch in part.
