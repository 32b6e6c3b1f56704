# Errors at any depth

## The problem

A synchronized `toString` on a cycle overflowed the stack inside a release. The thread's strand
kept a hold, so 100 later releases returned and none was saved, and the lock stuck for every node.
A full Java heap and a checked exception from `snapshot` did the same. A class that first loaded in
the handler of an overflow was not woven, and its writes went to dead fields.

## Options

| Option | For | Against |
|---|---|---|
| Make every step of the core undoable | No node ever leaves | The undoing can overflow or need memory too, and every later change must keep it right |
| Leave the heap on any error | Small | One runaway recursion in one request ends the node |
| Run the core on its own thread | It has its own stack | Two thread switches for a lock that takes under 200 ns |
| Check for stack first, and leave on anything else | An overflow strikes where nothing has begun | The sizes are estimates |

We chose the last. Stack can be checked ahead because it is the thread's own. Memory cannot, since
another thread may take it, so there the node leaves. If a size is too small, the overflow strikes
in the core and the node leaves too, so a wrong estimate loses no write.

## The check

`StackRoom` calls a generated method that declares thousands of unused locals. Compiled code must
be able to fall back to the interpreter, so it touches each page that the large frame would need.

Nanoseconds for one call, best of 30 rounds of 200,000, in three JVMs each. JDK 17, on a 32-core
machine with a load of about 30. "Without" is the same build with empty checks.

| Call | Without | With |
|---|---|---|
| A cached shared lock around a read | 177, 161, 180 | 179, 178, 163 |
| An unshared monitor | 18.7, 16.8, 16.1 | 18.3, 18.4, 17.1 |
| Writing a slot again | 23.7, 25.8, 23.2 | 23.8, 23.2, 24.9 |

The difference is within the noise of that machine.

## Classes

Catching errors in the transformer was not enough. The JVM's call of it can fail first, and then
the class loads as it was. So `ClassLoader.defineClass` checks for stack before, and afterwards
that the transformer answered. If it did not, the process halts: the class cannot be unloaded,
and leaving the heap would not make its code throw.

Two options were rejected on paper. Weaving inside `defineClass` would let errors travel normally,
but an agent that is listed first would see woven code. Appending a byte that only the transformer
removes would make the JVM refuse an unwoven class, but changes the checksum by which coverage
tools know it.

An error in the weaver used to become a `ClassFormatError`, which the JVM remembers for good. Now
the definition throws the original error.

Three routes had no check. `UnwovenClassIT` takes each with a class file of 24 MB that the heap has no room to copy.

| Route | Check |
|---|---|
| `Lookup.defineClass` | The same as for a loader |
| An archive, or the boot class path, when a loader seeks the class | The class may have been loaded long ago. So it counts as missed only if a soft reference was cleared during the call, and the transformer has never seen its name |
| One class on the boot class path loads another | No Java code runs. After a shortage, a thread compares the boot loader's classes with those names. It exists only with `-Xbootclasspath/a` |

## What the tests found

`OverflowIT` runs each kind of call in every frame from the end of the stack until it fits. With a
fresh node for each kind, it found a `LongAdder` that threw after its write, while it reserved ids.

`OutOfMemoryIT` has each allocation that a call makes in the node and the runtime fail once.
We had guessed that guarding the core was enough. The test found four gaps outside it:

- a wait that lost its lock and reported only `IllegalMonitorStateException`;
- a list that was saved with a null where the new element belonged;
- an explicit lock, and a concurrent map's bucket, that leaked on an allocation just after the acquire.

Its first version retransformed loaded classes, and met a `NoSuchFieldError` in a running thread.
It now changes them as they load.

## Skipped handlers

After "failed reallocation of scalar replaced objects", HotSpot pops compiled frames without running
their handlers. A loop that fills the heap inside a synchronized block gave that in one run of
three. The node left all three times, because its own threads ran out too, but nothing made that certain.

| Option | Against |
|---|---|
| Leave when a soft reference is cleared | It also fires in a healthy program with a soft cache |
| Ask `ThreadMXBean` who holds the stand-in's real monitor, which HotSpot does free | It omits virtual threads |
| Have a thread wait for that monitor, for every long block | An outage would start hundreds |
| **Wait for it only after a soft reference was cleared** | Chosen. A block costs two stores |

`LeftLocksIT` stages the state that HotSpot leaves, since the real failure cannot be had on demand.

A thread that ends with an explicit lock is only reported. Freeing the lock at once could expose
work that is half saved, and one JVM would not free it either.

## The runtime's own locks

The locks of `atomically`, `compute` and their kin have no real monitor as a witness.

| Option | Against |
|---|---|
| Give them one | It pins a virtual thread while the program's code runs |
| After a shortage, look for the call in the thread's stack | Until then the thread's later writes would return unsaved |
| A weak reference to an object that only the frame holds | One for each call, and it needs a collection |
| **Run beneath a method of over 8,000 bytes** | Chosen. HotSpot never compiles it, so it cannot drop it. A call cost 78 to 108 ns on JDK 17 and 25, at a load of 8 on 32 cores |

HotSpot names the failure in its error, and the node leaves when that passes the method. A small program forced the real
failure on JDK 17 and 25: its own `finally` was skipped, and the handler saw that message. The test throws such an error itself.
