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

## Races

The sharer publishes the handle and then compares. A writer writes and then looks for the handle.
With a fence on each side, one sees the other. The difficulty is to keep that out of unshared code.

The JIT moves a plain flag out of a loop for good, and a volatile one stops it optimising the loop.
So the sorts of array in use are a constant in a class that the agent rewrites, which makes the JVM
drop the code that folded it. After that a store reads a table of lengths, and only a length that has
been shared pays for a fence. Collections have one flag, and each method looks at the backing again.
That also mended reads, which could see the collection emptied under them.

An atomic's unordered writes gained the fence. After rewriting an atomic class, the agent waits for
threads that are still in the old code. It cannot see the stack of a virtual thread there, so one
that stalls inside such a call for the whole of the first sharing could still lose its write.

The fences are most of what unshared objects pay once their class has shared instances. Three ways
to avoid them were considered and not built:

| Option | Why not |
|---|---|
| No fence, and the sharer waits for store buffers to drain | No specification bounds that time |
| Fence only in the second after a sharing | No gain for a program that keeps sharing |
| Exempt the thread that made the object | Adds a field to every object, shared or not. It is the one to try next |
