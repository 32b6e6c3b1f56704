# A thread that was told of a write from inside the writer's block read the old value

Ended by [one rule](../decisions/rule-only-tasks-see-drafts.md). This page tells of the fixes before it.

**Found** by a model, in the search for the bugs of `61f5d626`.

Partly fixed: for the application's synchronizers, and for all the JDK's futures.

**How it showed.** `synchronized (order) { order.status = "paid"; latch.countDown(); }`, and the waiting thread then read "new". Likewise with a volatile flag, a monitor or a derived future.

**Cause.** The write is a draft until the release, and only pools, threads and queues made a task.

**Fix.** There are two kinds of signal.

- A latch, barrier, phaser, exchanger, future or empty semaphore that the application signals makes the waiter a task. The writer then ships no more sections until it leaves its lock.
- A monitor, an explicit lock, a condition, a semaphore that is a limiter, a volatile field, an atomic, a concurrent collection, or the completion of any future only notes the section at that object. A thread that passes there later, and reads a slot which the section has written,
  waits until that is saved. It stops after 1 s, or if it holds the writer up, and then reads what is saved.

**Not chosen.** Tasks for the second kind too: every request passes a controller's monitor, so none would ship, and unlocked readers would see half a batch beside any counter.
Making the reader a task after its wait was built twice, for every reader and then for blocks that had set a boolean. Both [showed half a block](unrelated-flag-shows-half-block.md).
Only waiting fails whenever the writer waits for the reader. Waiting at the signal, and not at the read, would run a node's requests one after another.

**Cost.** A hook at each such use in the application. A section that has passed one takes the node's mutex for each further write. A writer that waits for its reader waits 1 s.

**What remains.** Each has a test that is expected to fail.

- A block that lasts over 1 s, or waits for the reader, shows its drafts only to its tasks. Java demands the new value there, and the promise `whole` forbids part of a batch, so only an exception could serve both. That failed ordinary requests.
- A library's or the JDK's own lock or volatile field, as in a `Vector`, passes nothing on. Nor does a queue's `isEmpty`. Nothing tells it from a logger's, so every log line in a block would order all threads after it, and a slow block would hold up all who read its writes.
- A told thread's shipped section or delegated call stays in place only if it is given the written object. Keeping all in place would move a hot lock for each request.
- The application's subclass of a JDK queue, concurrent collection or lock passes nothing on, since the hooks are in the classes that stand in for the JDK's own. A model acting as a tester of the clients found that. The last release has it too.

**Test.** `SignalsIT`, `OrderingsIT`, `ToldCallersIT`.

**Left to try.** Two fixes, neither built. For a shipped section, send the written ids with the call, and have the holder decline if it has read one; that changes the protocol.
For subclasses, hook the application's calls by the receiver's type. For a slow block and a library's lock, none is known.

## A second reading

A second, model-run reading found that the argument holds for a block that awaits its reader. It does not cover subclasses.

## Subclasses of the JDK's queues

The application's subclass of a concurrent queue now has the hooks of that queue's substitute. `QueueWeaver` overrides the methods that pass items, and sends those and each `super` call through a private method with the hooks.

| Not chosen | Why |
|---|---|
| Hooks at the application's calls, by the receiver's type | A pool takes from its queue in the JDK's code, which has no such calls |
| Hooks in the JDK's six classes | Every queue in the JVM would pay, the node's own among them |
| Having the subclass extend the substitute | That forwards each method, so `add` would no longer call the subclass's `offer` |

**Left.** A reader that finds the item by `forEach`, a stream or `contains`. A library's subclass. Subclasses of concurrent maps and of locks.

**Tests.** `OrderingsIT`, with the four ways from `SUBCLASS_OF_A_QUEUE` on, and `RethrownRefusalsIT.aTaskThatIsStillRunningCountsToo`.

## Shipped sections

A call already carries the ids of the writes that its thread has been signalled about, and the holder declines it if it reads one. A signalled thread does not speculate. So a queue's subclass now counts there too.

That leaves a signal that no hook sees. In place, the reader waits up to 1 s for any draft of the slot that it reads. Shipped, it waits only for drafts of its arguments.

The commit "Try having a call carry the drafts of every exposed block" sent the ids of all other blocks that had called code with no hooks. The next commit removed it.

| | Without | With |
|---|---|---|
| A section that a `Vector` has told reads the new value | No | Yes |
| Calls shipped, of 50 that read only another field of the drafted object | 50 | 0 |

The second is an ordinary right program, which waits for nothing in place, and whose hot lock would move for each call. The trial also walked all the node's threads for each offer, and still missed speculation and batches under way.
A narrower form would name slots. A holder notes reads only by object, so that needs a check in each read of every shipped section. It was not built.

**Left.** A shipped or speculated section, told in an unseen way, that finds the object by itself gets the saved value.

**Tests.** `ToldCallersIT.aSubclassOfAQueueTellsTheCallerToo`, and `aSectionThatReadsAnotherFieldOfAChangingObjectIsStillShipped`. `soDoesALibrarysMonitor` is expected to fail.
