# Weaving libraries

## The problem

The first weaver left libraries alone, apart from their reflection. Three faults followed from
reading the code. A library that kept a shared array read old elements and lost its writes. A
library's `synchronized` took the local monitor of a shared object. And a write could land in a real
field just after another thread had shared the object.

## Arrays and monitors

| Option | Verdict |
|---|---|
| Throw when an array leaves woven code | A getter cannot tell what its caller will do, and a library may hold the array before it is shared |
| Retransform libraries when the first array is shared | Free until then, but running methods keep their old code, and the JVM allows no new method for a method reference. Not tried |
| Keep woven classes on disk | No help to a first start. [Added later](#a-cache) |
| **Weave every library as it loads, after a survey of its bytes** | Chosen |

The survey steps over the bytecode and picks the methods that lock, reflect, or use an array which
other code could know. Only those are parsed. For a Spring Boot 4.2 web application that starts and
serves one request, it surveyed 4,093 classes and chose 5,422 methods in 1,068 of them.

A library's `synchronized` methods are left as they are, since changing the modifier changes the
default `serialVersionUID`. Their `this` could be shared only through a subclass, and that is refused.

Never sharing arrays of `Class`, `Method` and the like looked like a way to skip much of a framework.
It left 5,188 methods of the 5,422, and was taken out again.

## What it costs

Measured on JDK 17, on 32 cores with a load average near 55. Wall times varied twofold between
sessions, so these are the main thread's CPU times, with the three variants running side by side.

| | No agent | Libraries not woven | Libraries woven |
|---|---|---|---|
| Start of that Spring Boot jar, median of 7 | 4.20 s | 4.56 s (+9%) | 5.78 s (+38%) |
| Gson round trips of 20,000 unshared orders, median (best) of 15 | 142 (130) ms | 177 (133) ms | 168 (126) ms |
| ecj compiling four modules, median (best) of 40 | 161 (108) ms | 174 (90) ms | 184 (97) ms |

**The start misses its target of 20%**, which it met while it lost writes. In one timed start, the
weaver took 1.9 s: 0.3 s to survey, 0.2 s to parse, 0.7 s in the passes, and most of the rest to
write classes. Running only the passes that a method needs, and concatenating strings inline, made no
difference that showed through the noise. The next thing to try is to patch the bytes of array
accesses with no tree and no frame analysis.

The two unshared programs have a target of 5%. Their medians miss it and their best rounds meet it,
so they need a quiet machine before anything is concluded.

### A second attempt at the start

These are wall times from launch to exit. The variants ran side by side on four cores each, taking
turns on them, on a busy machine. Each row is the mean of nine or ten starts against no agent.

| Variant | Added |
|---|---|
| An agent that does nothing | -2%, which is the noise |
| The weaver above | 31% |
| With the guards for keepers, native methods and loaders | 36%, 38% |
| With a survey that decodes less | 33% |
| With a thread that links the passes meanwhile | 29% |
| With that thread also running the passes 40 times, to warm the JIT | 33%. Dropped |
| **The linking thread, fewer methods chosen, and one transformer instead of two** | 28%, 31% |
| The same, with the weaver excluded from C2 by a directives file | 25%. Dropped: an agent can set that only through internals |

So this won back what the new guards cost, and no more. The profile is flat: 790 classes and 264,000
instructions go through ASM, which takes about 250 ms even warm. Reading class files looked like a
sixth of the cost, but most of that was opening jars, which the application would have done anyway.
Patching bytes is still the next step. From the profile it would reach about 22%, since methods that
lock would stay on ASM, and it would be a second weaver.

The Gson program was timed again too, side by side for 12 s, with nothing shared. The medians (and
best) of six runs were 21.5 (19.2) ms with no agent, 22.9 (19.9) with the weaver above, and 24.0 (20.3)
with the new guards. Every variant had a fast mode and a slow one, so it still needs a quiet machine.
A profile put 6% of its time in hooks, and 22% once arrays and collections of its kinds were shared.

### A cache

A third count found 2,952 methods chosen, of which 324 needed no change. Dropping those, and the arrays
of reflection's classes, would save an eighth of the instructions. So the agent now keeps its work on
disk, by the checksum of each class file and of the others that the weaver read for it. Classes that
use the named packages are few, and depend on much more, so they are woven each time.

| Medians of three batches of three starts, on a quiet machine | Added to 3.7 s |
|---|---|
| Before the cache | 27%, 33%, 36% |
| With the cache turned off | 24%, 32%, 34% |
| With the cache | 10%, 8%, 21% |

**A first start still misses the target.** Patching bytes remains the way to improve it.

## A write that races the sharing

The sharer sets the handle and then compares the real fields with its image. A setter now writes the
real field and then reads the handle again. With a fence on each side, one of them sees the other.
A fence on every write would slow all programs, so a class has it only once an instance has been
shared. Setting that flag stops every thread once, which covers a write that was already under way.

The first version repeated a late write through the shared path. The new test caught it throwing
"nothing changed" for a write that the image had included. It now repeats only a write that is missing.

Arrays and collections got [the same check later](weaving-unwoven-code.md).

## Other tools

Running beside Mockito found one fault. A spy is filled by code that Mockito adds to the constructor
after the weaving, so it gets the original's handle, and a write to the spy went to the shared
object. A setter now checks that its instance is the handle's own. Reflection reads the handle as null.

## Renames

An annotation on the new class was the first idea. But a node meets the old name in the heap before
it has loaded the new class, so it could not find the annotation. An agent option would have to change
in step with the code. A resource travels with the version that needs it. The heap keeps the first
name, which makes a rollback free and leaves the place of an enum key in a concurrent map unchanged.
