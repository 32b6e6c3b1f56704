# Code that cannot be woven, and writes that race the sharing

## The problem

The manual admitted three ways to be silently wrong: a JDK object or native code that took an array
before it was shared, a class loader that hid the agent, and an unlocked write at the instant of
sharing. `UnwovenCodeIT` and `RacesIT` were written for them. On the old agent the first failed every
test. The second failed on a read that blocks. Its two stress loops passed, since they rarely hit the window.

## Keepers of arrays

| Option | Verdict |
|---|---|
| Remember every array that leaves woven code, and refuse to share it | It refuses `ByteBuffer.allocate(8).putLong(x).array()`, and adds a weak reference to each `wrap` |
| Refuse only while the keeper is alive | Takes a full collection to find out |
| Keep the real elements true, and compare them at each release | Every lock would pay for every such array |
| **Rewrite the JDK's common keepers when the first array of their sort is shared** | Chosen. Free until then, and it covers arrays that the JDK made |
| **Remember and refuse for the rest** | Chosen for native methods, and for other JDK constructors and setters |

A scan of the JDK for public methods that store an array parameter found 26 outside the desktop
module. Most are rare, so the second rule goes by a method's form and needs no list of them.

Readers were first shown the version in the array's real elements, as `reflect.Array.get` always
had been. A test with a writer inside a lock and a reader outside failed at once: each overwrote the
other's version. Readers now get a copy of their own version.

## Loaders

Putting the agent on the boot class path helps a loader with no parent, but not one that filters
names or looks at its own jars first. The JVM asks every loader through `loadClass(String)`, so the
agent starts each version of that method with a lookup of its own classes. A WAR with its own copy
of the API used to be told to drop it, and now works.

## The last routes

The manual still listed six ways past the weaver. Each got a test, and each test failed on the old agent.

| Route | Chosen | Rejected |
|---|---|---|
| A method handle | Guard it when it is made. `revealDirect` and the lambda factory get the original back | A check at each call: an adapted handle does not tell its target, so setters called through handles would be refused too |
| A serializable method reference | Weave the JVM's hidden class for it | Turning it into a lambda changes its serialized form |
| A hidden class | Hook the one JDK method that defines them | Hooking `defineHiddenClass` at its callers misses method references |
| A class from before the agent | Retransform it, with no new members | Refusing to start breaks a program that lists a tracing agent first |
| A class on the boot class path | Twins of the hook classes in `java.lang` | Putting the agent there turns off part of class data sharing |
| A native method that takes an `Object` or returns an array | Rename it, with the JVM's native prefix, and wrap it | Reading every callee's class file slows the start. Wrapping all natives would break JNA, which binds by name |

The prefix was checked by hand against a small C library on JDK 17 and 25, linked by name and by
`RegisterNatives`. The build has no C compiler, so its tests stop at the guard.

What remains cannot be seen from Java: native code that follows a reference by itself, `Unsafe` with
a guessed offset, and frames and hidden classes from before the agent.

Native code may follow an argument's references, so the guard does too: through arrays, the JDK's collections and the
program's objects. It stops at a library's object, or each call into RocksDB or Netty would walk a large graph. A native
method that implements an interface had no guard at all, so the program's native instance methods are now always wrapped.

A hook inside `Method.invoke` would also run for the JDK's own calls. The hook at the woven caller unwraps nested calls instead.

## Races

The sharer publishes the handle and then compares. A writer writes and then looks for the handle.
With a fence on each side, one sees the other. The difficulty is to keep that out of unshared code.

The JIT moves a plain flag out of a loop for good, and a volatile one stops it optimising the loop.
So the sorts of array in use are a constant in a class that the agent rewrites, which makes the JVM
drop the code that folded it. After that a store reads a table of lengths, and only a length that has
been shared pays for a fence. Collections have one flag, and each method looks at the backing again.
That also mended reads, which could see the collection emptied under them.

An atomic's unordered writes gained the fence. After rewriting an atomic class, the agent waits for
threads that are still in the old code. No public method lists virtual threads, so it walks the
JDK's thread containers, as a thread dump does.

The fences were most of what unshared objects paid once their class had shared instances. The
`report` program took 11.2 ms with them, 8.2 ms in a trial with none, and 6.5 ms with no agent.

| Option | Verdict |
|---|---|
| No fence, and the sharer waits for store buffers to drain | No specification bounds that time |
| Fence only in the second after a sharing | No gain for a program that keeps sharing |
| No guard on an object that the method has just made | Misses setters and collections, which are most writes |
| **Exempt the thread that made the object** | Chosen |

That seemed to need a field in every object, but the handle's field is free until the object is shared.
It holds a token and not the thread, which would keep its task alive. Another thread that shares the
object revokes the token and stops every thread once. After 256 stops, the node exempts nobody.
Monitors use the same exemption. Arrays have nowhere to keep a token, and still pay.

An array's first identity hash was the other suspect. Commit `2048c0f` read the object's header, to skip
an array that had never been hashed. That gained little (11.4 to 11.2 ms, within the noise) and tied us to
HotSpot's layout, so it was removed. The table below was measured with it. An unshared
`BitSet` was slow for another reason, tests for interfaces that failed.

| With others of the same kinds shared | No agent | Before | After | Method |
|---|---|---|---|---|
| `report` | 6.2 ms | 11.1 | 7.9 | Fifth percentile of rounds, median of 3 or 4 runs, busy machine |
| `bits` | 0.6 ms | 22.8 | 1.5 | The same, but one run for "before" |
| `json` | 26.7 ms | 34.2 | 34.5 | Median round, median of 3 runs, quiet machine |
| `report` | 7.7 to 8.5 ms | 10.4 to 21.1 | 10.4 to 17.3 | The same, as ranges |

So Gson gained nothing: its cost is the test of each array access against the table of lengths. The
quiet machine did not confirm the gain of `report`, whose runs varied twofold even with nothing shared.
The likely cause is the first touch of the heap's pages, so the benchmark now touches them first. That
has not been run on a quiet machine. Both programs still miss the target of 5%.
