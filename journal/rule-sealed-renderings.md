# A rendering's lock shows an older moment only while nothing can tell

This fixes `rendering-misses-saved-change`, and narrows `rendering-shows-two-moments` to a [limit](bug-rendering-shows-two-moments.md).

**The problem.** A rendering counted its locks as taken at one instant, until something on a list of signals told it of a later change. The list missed a `Vector`, a clock
and a library's lock, and a getter could put an old value in a cache that its lock guarded. Four tests showed it. No JVM gives an old value under a lock.

| Option | Result |
|---|---|
| A longer list of signals | No list is complete, and none helps the cache |
| Every lock that has been held since ends the moment | Right, but a `toString` with a synchronized getter tore 246 times of 288 beside a writer |
| A seal that breaks at shipping's guards, as [first tried](bug-rendering-misses-saved-change.md) | It threw when a guard came after an old read under the lock, tore 92 of 286 with an unshared top object, and missed a library's getter |
| That seal, with a proof of the body before the lock is taken | Chosen |

**The rule.** A lock counts as taken at the rendering's moment only if the rendering is sealed and the body is proved only to read shared state. Any other lock ends
the moment if its stamp is later, or if it has an unsaved batch behind it. Nothing is found out too late, so the refusal of a getter that writes has gone.

**What the seal needed beyond the guards.** Shipping's allow-list has `List`, `Supplier` and the atomics, which is safe only because a shipped section reaches no unshared object that it has not made.

| Way in | Check | Not chosen |
|---|---|---|
| An unshared top object | Its graph is walked once, at the first lock, and must be plain data | A hook on each call's receiver misses the calls that Jackson and the JDK make. A walk at the start would slow every rendering |
| A shared object that inherits a library's code, or a registered value | Loading it breaks the seal. One flag spares the nodes that have none | |
| A custom serializer | Its methods break the seal | Walking its fields: it calls the renderer, which is a guard anyway |
| The renderer's output, which may wait for its reader | A write to anything but a buffer breaks the seal | Breaking it for any stream would unseal every web response |

**The proof** follows calls through class files as the class loads. It cannot know which override a call reaches, and a subclass may load in the midst of the body.
So it lists the objects that it needs, as paths of fields, and their classes are checked at the lock. `Map.get` has no proof: it runs the key's code, and writes in a map with access order.

**A wrong guess** was that the round trip at the start, and the habit that spares it, could go too. Without the trip, a lock whose stamp is past the moment may hold a change
that was saved before the rendering began. Showing it tears, and hiding it is the first bug again. A trip for every rendering would make each log line wait for every stripe. So both stay.
What went is the second trip at a lock, the stamp that a moment gave way to, and the list of input methods.

**Tests.** `RenderingLocksIT`, `OneMomentIT`, `OrderingsIT`, `RenderingScenariosTest`.

## A second attempt to break it

The seal covers what a rendering hears once it has begun. But it may have been set off by a block that is still inside its lock. One JVM then waits, and shows all of that block.
A sealed rendering showed none of it, or, if the block had saved a part, half of it under that very lock. The test's own harness did so, by a latch, and demanded the wrong answer.

| Option | Result |
|---|---|
| Every lock that was held at the start is fresh | Right, but it brings back the tears beside any busy writer |
| The reader remembers who has signalled it | It misses a reader on another node, and one that only meets a saved part |
| The block marks its lock | Chosen |

A hold is *exposed* once it wakes a thread, hands over a task or saves a part. If it then writes, the lock keeps the stamp of its last batch, and no rendering counts that lock as taken earlier.
The stamp travels with grants and returns. Writes before a signal need no mark, since the woken thread waits for them, and breaks its seal if it gives up.
The price is that a rendering beside such a writer can show two moments, as in one JVM.

**Still open,** as `rendering-passes-running-block`: a block that sets a rendering off by output, a library, a counter or an unshared lock. Most blocks that log or count do so, and marking them all is the first option again.
An inner lock of a getter also keeps the outer lock's moment, since a new one would tear what the outer lock guards.
