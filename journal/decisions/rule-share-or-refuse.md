# A session attribute that can change is shared, or refused

## The problem

One unshareable part made a whole cart a copy: a list from Jackson, an `HttpStatus`, a `StringBuilder`. A write to a copy runs no hook,
so nothing tells when it happened, which thread made it, or where that thread's change ends. Seven bugs came from that, each with a failing test.
A barrier on every write [was built and undone](../bugs/late-change-to-copy-is-lost.md#a-barrier-was-built-and-undone).

## The rule

Make the usual parts shareable, and refuse any other attribute at `setAttribute`. Copies remain for Spring's own attributes, principals, fixed constants,
copies that are stored already, and the names in `oneheap.session.copied-attributes`.

| Bug | A shared attribute (`CartsIT`) | A remaining copy (`CopiesIT`) |
|---|---|---|
| `late-change-to-copy-is-lost`, `socket-change-to-copy-is-lost` | Saved under a lock, or else refused before the write | Saved at each `setAttribute`, and by any request that got it. In place after the response, it is the limit below |
| `dropped-change-to-copy-is-saved` | The change is a draft of its block | It joins a queue's worker's batch too. A task that cannot get the session is refused whole |
| `unrelated-task-tears-cart` | Drafts belong to threads | Refused whole, if the copy changed during the failed body or task |
| `long-page-breaks-iterator`, `booking-loop-breaks-on-copy` | A part is shared as it is assigned | Saves in mid-request copy new parts. Only the last one shares them |
| `session-copies-common-object` | Refused, with the line that lists the transient field | Whoever lists an attribute asks for a copy of it |

**The price.** "Get, change, set" on another thread worked on a copy, and throws on a shared cart. In a trial, 18 of 70 tests of copies did that.
Taking the session's lock at the write cannot serve. One worker sets `cart.paid` and confirms; another makes that write, then a second, then calls `setAttribute`.
The first needs a save at that write, and the second must not have one. And the lock would come after the read in `cart.count++`. So such programs take a lock, or list the attribute.

## Options and wrong guesses

| Question | Tried first | Why it failed | Chosen |
|---|---|---|---|
| Which attributes to refuse | Those whose copy has something that can change | A show with a final list and a transient count passed, and each session got its own monitor | All that cannot be shared. A library's object is a value only if it has no transient field either |
| What a listed attribute copies | Only what cannot be shared | Jackson's list had become shareable, so listing a cart would not have given "get, change, set" back | All its `Serializable` parts that can change |
| Where a `StringBuilder` is shareable | Everywhere | Each append sends the whole text, and the first one rewrites a class that the whole JVM uses. Other programs are better served by the refusal | On nodes with web sessions |
| A copy's object that the program then shares | Nothing | It used to be unshareable. Now the copy and the shared object would part in silence | That counts as a change, and the session then refers to the shared object |
| A task that cannot get the session | Saving the copy later; refusing whenever a copy has changed | The first tears a block. The second stops every request that changes a copy and then waits for a task | Refusing if it has changed since the block began, which costs one comparison there |
| The hooks that tie copies to batches | Deleting them, about 1,000 lines | Listed attributes and stored sessions would lose promises that they had | They stay |

A worker serves the request that queued its last item. Only a `Runnable` or an object of the program's classes counts, since a library's item is more often a pooled connection.

## Marking a shared `StringBuilder`

The JDK's class can gain no field, and every builder in the JVM runs the test.

| Mark | Verdict |
|---|---|
| A look-up and a fence in each call, as for `Date` | Not built: a fence costs several appends |
| A negative `coder` | Built first. By the JDK's source, a call that is under way then misreads the text, and one that widens the text erases the mark |
| **Six set bits in the array's length** | Chosen. It changes no meaning. The few other builders with such a length pay for a look-up |

A writer tests the mark again before it returns, and looks itself up after growing. The sharing thread marks, brings every thread to a safepoint, and reads the text again. So one of the two sees a race, and throws.
The safepoint is the writer's fence, so an append needs only a compiler's. There is one for each store that shares builders, however many. `CartsIT.anAppendThatRaces…` runs 200 races.

A JVM that shares no builder pays nothing. In one that does, the first takes 0.2 to 0.5 s, and other builders cost this. Each cell is in nanoseconds,
from two JVMs, each the best of 150 rounds, on four cores of a busy machine.

| Work | JDK 17 | Rewritten | JDK 21 | Rewritten | JDK 25 | Rewritten |
|---|---|---|---|---|---|---|
| 200 appends of a `char` | 493, 541 | 412, 516 | 178, 224 | 401, 500 | 316, 413 | 347, 516 |
| 80 mixed appends | 263, 369 | 462, 570 | 300, 318 | 344, 350 | 277, 280 | 329, 339 |
| A chain of three | 31, 34 | 43, 54 | 27, 29 | 33, 49 | 19, 29 | 17, 28 |

That is 0 to 5 ns an append. A request takes about 200 microseconds, so by arithmetic a thousand appends add up to 2.5% to it. Whole requests were not timed.

## Copies that outlived their sessions

`copies-outgrow-cache`: with a cache of 8 MB, 1,000 sessions of copied search results took a node to 180 MB. The watch on a request's leftover objects was to end with a weak reference to the session.
But the node takes a weak reference for the program's, and keeps its object. `logout-keeps-copies`: those objects also kept 200 ended sessions' 20 MB, on the node and in the store.

Clearing them at the logout misses every other node that served the session. Reading the session at each look would keep it cached for ever.
So an object goes when the cache drops its stored form, which happens for room and for garbage alike. A last look comes first, which an eviction used to skip.
With the attributes listed, the node used 79, 75, 72 and 85 MB after 1,000 to 4,000 sessions, and the ended sessions left under 1 MB in the store.
Shared, the same results take it to 46 MB. The cache weighs only a copy's stored form, and its objects are several times larger.
Tests: `CopiesIT.aLogoutOnAnyNodeFreesTheCopies` and `aNodeKeepsNoCopyThatItsCacheHasDropped`.

## An independent attempt to break it

Some thirty kinds of attribute were stored on one node and read on another, each alone and inside a cart. They included saved requests, OAuth2 clients and tokens, principals,
locales and libraries' lists. A `@SessionAttributes` form went through binding, errors and a flash `BindingResult` on both nodes in turn. That and a reading of the code found these:

| Found | Cause | Fix |
|---|---|---|
| `cart.method == HttpMethod.GET` was false on another node, in a shared cart too | A library's value was rebuilt from its fields | A class's own simple constants go by name |
| A part of a listed cart could be stored in an order only on the node that made it | A rebuilt copy had the JDK's plain collections, which cannot be shared | A copy records which collections woven code made |
| The first try at that changed nothing | The hook on `getClass` hid substitutes from the copier too | The copier sees true classes |
| A login's authorities, or its principal of a plain class, were refused under another name | Only the attribute's own class was judged | A part of the stored login may be copied |
| A task's count of visits failed its request, if that changed its copied cart after starting the task and then waited for it | Every change since the hand-over counted as the task's | Only changes during the block count. A hand-over compares nothing |
| `deploy-swaps-stored-meaning` remained inside a copy | A copy recorded only the method of an anonymous class | Copies ask the heap's record of origins too (`DeployIT`) |
| By reasoning, an append could be lost as its builder was shared | The writer had no processor's fence | The safepoint above |

`handed-copy-misses-batch`: a worker gets a copy through a field, and changes it in a block. Take two runs. In one the worker made the change. In the other, the request's own thread did,
in a block that is still open, and the worker's block is unrelated. With no hook on the write, the node sees the same in both as the worker leaves its lock.
Saving the copy then tears the second run. Refusing stops any background job whenever some request has a changed copy. So it was taken for a limit, until [a hook that only names the writer](../bugs/handed-copy-misses-batch.md) told the runs apart.
No confirmed change is lost by it: the copy is saved before the request's next output, or the request fails.

"After its response" was too narrow for a change that is saved apart from its block. A request that ends during its task's block saves that task's change to the copy early,
for the same reason. So there are two limits.

## What is left

- **A limit.** A copy that is changed in place after its response, with no `setAttribute`, can lose that change. Nothing confirmed it, and no hook sees it.
- **A limit.** A change by a library that reaches a copy by itself, without the session's lock, [can be saved apart from its block](../bugs/library-changes-copy-unseen.md#the-limit).
- A request that changes a copy during its task's block, and then holds the session for 250 ms, is refused with that block. It looks the same as a block that made the change.
- A new part that cannot be copied at all, such as a `PriorityQueue`, is shared by the next save. That ends its iterators, as any sharing does. Refusing it would stop the many programs that do not walk it then.
