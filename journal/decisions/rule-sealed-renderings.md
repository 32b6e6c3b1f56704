# A rendering's lock shows an older moment only while nothing can tell

This fixes `rendering-misses-saved-change`, and narrows `rendering-shows-two-moments` to a [limit](../bugs/rendering-shows-two-moments.md).

**The problem.** A rendering counted its locks as taken at one instant, until something on a list of signals told it of a later change. The list missed a `Vector`, a clock
and a library's lock, and a getter could put an old value in a cache that its lock guarded. Four tests showed it. No JVM gives an old value under a lock.

| Option | Result |
|---|---|
| A longer list of signals | No list is complete, and none helps the cache |
| Every lock that has been held since ends the moment | Right, but a `toString` with a synchronized getter tore 246 times of 288 beside a writer |
| A seal that breaks at shipping's guards, as [first tried](../bugs/rendering-misses-saved-change.md) | It threw when a guard came after an old read under the lock, tore 92 of 286 with an unshared top object, and missed a library's getter |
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

That left two wrong answers.

## When a block was exposed

| Bug | Cause |
|---|---|
| `later-block-splits-rendering` | The mark had no time, so a block that began after the rendering split it too: 30 to 39% of renderings in [the check of the promises](checking-the-promises.md) |
| `rendering-passes-running-block` | Output, a library, a counter and an unshared lock left no mark, and an inner lock ignored its own |

The first made the second unfixable: with no time, marking every block that logs splits every rendering near one. **One rule settles both.** A lock keeps the time from which each block
was exposed, and a stamp that covers it. A rendering owes a lock only the blocks that were exposed when it began. The options below were reasoned, not measured, unless a result is given.

| What dates a block | Result |
|---|---|
| The stamp that its node had heard | On an idle heap, a later block has the rendering's own stamp, as in the test |
| The time at which it took the lock | A clock read in every acquisition, and earlier than need be |
| A counter of renderings | Exact on one node, but a node with a cached grant hears of no other's |
| The node's clock at its first exposure, converted to the active's at a return | Chosen. The active sends its time with each recall and opened moment, and with the grants of such locks, and every conversion errs toward showing the block |

| What exposes it | Result |
|---|---|
| Every block | A busy writer is nearly always inside, so most renderings beside it would split |
| Shipping's guards | They fire at a clock, and miss a `Vector` behind `List` |
| The places where a deferred addition must be saved | Chosen, less the calls on shared objects. That list already answers "could another thread notice?" |

An acquisition gains one store to a flag of the thread's own. Each hooked call, which includes the application's interface calls, gains a look at that flag. Neither cost was measured.

**Wrong guesses.**

- Sending the time with each renewal too raised an idle node's upkeep by 35% in `UpkeepScenariosTest`.
- Merging the two oldest of a lock's eight blocks joined one from before the rendering to a burst of 20 after it, and the test saw all 20. Now the pair that is closest for its age is merged.
- A block that writes nothing seemed to need no mark. But it can set a rendering off, wait for a sale, and leave: one JVM then shows the sale. The tests' own gate was such a block, and
  they demanded the old value. Their gate is now held by a thread that tells and hears nothing, and `aBlockThatHasSetItOffPassesOnASaleThatItHasWaitedFor` has the old shape.
  A rendering that meets such a block sounds the stripes again, and counts as beginning then.

**An inner lock** that is owed a block starts a new moment if the outer lock has not changed. If it has, the old moment is wrong for one and the new for the other, so the rendering throws.

**What is left** is in [limits.md](../../docs/reference/limits.md) and [known-issues.md](../../docs/reference/known-issues.md#threads-and-blocks). A rendering that begins while an exposed block is inside can still split, and a writer that logs in its block is now such a one.
The judge of the promises counts those, and has not been run since. A block that writes nothing, and hears of another node's change only through a socket, passes that on only if its node has heard of a later stamp.
