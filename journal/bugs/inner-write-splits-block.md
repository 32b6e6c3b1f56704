# A counter inside a block saves half of that block

**Found** by a model, in the search for the bugs of `61f5d626`.

`inner-write-splits-block` is fixed for an addition, a `set`, a `put` or a volatile write whose result is unused: see [the last section](#sets-puts-and-volatile-writes). For any other inner write it is open.

**How it shows.** `synchronized (bank) { from -= 10; numbers.incrementAndGet(); to += 10; }`, and the node dies after the increment. The next holder finds 90 of 100.

**Why the half must exist if the block waits.** At the increment, the node cannot know how the block goes on. It may wait there for another node that watches the counter, as is right in one JVM.
So the increment must become visible before the block ends, and Java orders the debit before it. The other node may then read the debit, and save work that rests on it. If the first node dies now, the credit was never computed,
and undoing the debit would lose an acknowledged change. The same half stays in one JVM when an exception leaves the block there.

| Option | Why not |
|---|---|
| Save the inner write alone | A reader of `data = x; ready = true` would see the flag and not the data |
| Keep the inner lock to the block's end | It hangs the program above, and two blocks that count in two atomics in opposite orders |
| Tell the lock's next holder | Built: see below |

**The attempt.** "Tell a lock's next holder of a block that a death cut short" had the next acquisition throw once, naming the call site and `heap.atomically`. It did so only for an atomic, a concurrent map or a volatile field,
so a seat map's lock inside a session's was spared. The case passed, and a run of seven node faults under load happened to meet no such block. The next commit removes it, for what a second program showed:

- The holder after the one that threw read 90 of 100, in silence. The thread that is told is some user's request, which can repair nothing.
- `synchronized (cart) { items++; count.incrementAndGet(); }` with a death before the brace left whole data, and still failed a healthy thread. That breaks `quiet`. The two deaths look the same to the stripe.

Throwing at every later holder would end the silence, but would close a whole seat map for good over a death that may have harmed nothing.
The active logs the lock and the call site, and `heap.atomically` saves all or nothing for each of the three kinds of write.

## Additions that wait

The argument above covers a block that signals or waits after its write. It was a wrong guess that it covered every block: most only count, or queue a receipt, and go on.
Such an addition commutes with the block's plain writes, and nobody can tell when it was made until the thread signals.

| Option | Result |
|---|---|
| Make every inner write at once, and hold its lock and its draft to the outer release | Built. A death left no half, but ticket 1 was given out twice, and two blocks that counted two keys in opposite orders deadlocked |
| Put off the call itself, if its result is unused, and hold nothing | Chosen. The release makes the call, which saves the block's writes with it |

| Question | Answer | Not chosen |
|---|---|---|
| When is it saved sooner? | Before any call that is not known to be quiet. That is shipping's allow-list without its concurrent classes, plus clocks, random numbers and formats. Behind an interface, the receiver's class decides | A list of signals, since a missing entry would break Java's ordering. A missing quiet call only splits a block, as before |
| Who keeps the time limit of 1 s? | The thread itself, at a sleep, a clock or a loop that waits. Every other wait saves first | A timer's thread would have to publish drafts that their owner is writing with no lock |
| What if a library has called back? | No hook sees what it does next. So a walk of the stack, up to a method that locks, must find only quiet code, or the addition is saved at once | Hooks in every library |
| Several additions? | One batch, under all their locks. A thread that waits too long for one lets go of the rest, and its node takes that lock first from then on (`LockSets`) | A batch each, as first built: a death between them left part of the block. A fixed order alone deadlocks with an atomic body, which has its own |

`Runtime.halt` counts as quiet, since it is a death. Nothing waits under an inner unshared monitor: an exception leaves that with no hook, since a call in its handler could loop on a full stack.

**Cost.** One test of a static field before each interface call and each call that is not quiet. One test of the strand at each lock and release.

**Test.** `DeferredAdditionsIT`. Its `anyOtherInnerWriteSavesTheBlocksEarlierWrites` shows the limit.

## A second attempt to break it

| Tried | Found |
|---|---|
| An addition before the block's first write | It did not wait, so a death left a receipt with no payment. It was a wrong guess that there was nothing to split |
| A signal through `Collections.newSetFromMap`, or through a collection or function that is passed to the JDK | It passed the waiting addition. Such arguments are now tested as receivers are |
| A method that has left an explicit lock, and then counts inside a web request | By reading: the response could leave before the count was saved. Such a method now counts only while a shared explicit lock is held, and a save in place makes the additions |
| An exception out of an inner unshared monitor | The monitor's next holder could miss the addition |
| A queued object that is filled after its `add`; atomic bodies in either order | Nothing |

**No timer.** A thread that only computes keeps its addition hidden past 1 s. Nothing that it does meanwhile can be seen, so the run equals one in which the scheduler had held it just before the addition.
A timer's thread would have to save drafts in the midst of their owner's writes, such as half of a list's `add`.

**Under contention.** Two cold nodes of 16 threads ran for 4 s on four busy cores, each thread under its own lock. Every count was exact. These are blocks done, with those of `6a3c0785` in brackets.
Each is one run, so they suggest a cost and do not measure it.

| Block | One stripe | Three |
|---|---|---|
| A write, then one addition | 1,948 (3,588) | 1,216 (1,517) |
| One addition, then a write | 4,453 (3,793) | 1,549 (2,288) |
| Three additions | 1,137 (1,321) | 381 (407) |
| The same, beside atomic bodies in the opposite order | 1,469 (2,086) | 1,016 (984) |

## A log line

A call on a logger or a meter saved the waiting additions, as any library's call does. So `from -= 10; count.incrementAndGet(); log.info(…); to += 10;` could leave 90 of 100.
The calls that shipping knows as a logger's or a meter's now let them wait. So does a line to `System.out` or `System.err`, which the hook knows by identity as the call is made. Any other `PrintStream` still saves first, since it may be a socket or a pipe whose reader acts on the line.

**Cost.** Whoever reads a log can see a line before the addition ahead of it is saved, as was always so for the block's plain writes. That includes a parent process that reads the node's output.

**Tests.** `DeferredAdditionsIT.aLogLineSavesNothing`, `norDoesALineOnTheConsole` and `aLoggerThatPrintsTheCounterShowsTheAddition`.

## A second reading

A second, model-run reading found that the argument holds only for a block that signals and waits, or uses the result. A `set`, `put` or volatile write whose result is unused could be put off as additions are.

## Sets, puts and volatile writes

They now wait by the same mechanism. It was a wrong guess that only writes which commute could: Java lets later plain accesses move ahead of any volatile write, and every other synchronizing action saves first.
So the run equals one in which the thread made its plain accesses, and then all its waiting writes in their order. These things were new.

| Problem | Answer | Not chosen |
|---|---|---|
| A view of a map, such as its key set, counts as quiet code, and would not show the thread's own `put` | The runtime's reads of volatile state and of concurrent collections save first, whoever calls them | Serving the read from the waiting writes. A read of any other key must save in any case, or two threads could each miss the other's flag |
| As first committed, a walk that was under way missed the thread's own `put` or `remove` of a key ahead of it | The walk saves first if it comes to a key that has a waiting write | Saving at each step, which would split a loop that changes each key as it meets it |
| A function of `compute` keeps its key while it waits for a flag. A block sets that flag and then puts that key. One batch needs both locks, so both would hang | After 5 s without a lock, while its stripe serves, the writes are made one by one. That outlasts a dead node's lease | Never waiting for a key's lock, which would split blocks under any contention |
| Puts that each fit a batch could pass 64 MiB together, and be refused | They are saved once the thread has shared 8 MiB, or has 1,024 locks | |
| A program may change a key after `remove`, or after a `put` that found an equal key | Such a `remove` does not wait. Such a `put` looks the key up, and waits with the stored one | Only immutable keys, which leaves out every bean |
| `List.add` and `Map.put` are common, and mostly not concurrent | Their hook remembers a quiet class, as that of other interface calls does, and does nothing outside a shared lock | |

**Cost.** A flag that a block sets is seen by others at the block's end, its next signal, or after 1 s at a sleep or a clock. A block that only computes hides it for longer. A `put` with a changeable key reads that key first.
The lost-update check and the refusal of a key that another version hashes otherwise now come at the save, and fail the section.

**Left.** A write whose result is used, or that the block follows with a signal, a wait or a read of volatile state. No fix can exist for those, by the argument at the top.
The calls that take a function, `compareAndSet`, bulk calls and `heap.cache` do not wait either: a function would run late, on variables that may have changed, and the others have not been tried.

**Tests.** `DeferredAdditionsIT`: the new kinds in `anAdditionIsSavedWithTheWholeBlockOrNotAtAll`, and one test for each of the first five rows. The case `inner-write-splits-block` now passes.

## An attempt to break the waiting writes

Ordinary programs ran on real processes, with a plain JVM and 034860e4 as controls. These went wrong only with waiting writes.

| Program | It got | Answer |
|---|---|---|
| A ranking: `set.remove(name); scores.put(name, 9); set.add(name)`, in a skip list whose comparator reads the scores | The name twice, since the removal compared late | Only the JDK's own comparison of its own immutable keys may wait |
| The same with a record that holds a shared object, in a skip list or a hash set | The key twice. The test for an immutable key was that of static constants, which excuses shared parts | No part of the key may be able to change |
| Two puts of equal keys, and then a change to the second key | Two entries | The second saves the first, and so finds its key |
| `putIfAbsent(key, list)` of a present key, and then an unlocked `list.add` | `UnlockedWriteException`, since the value had been shared | A call that changes nothing shares nothing |
| A volatile write and a `remove` of an absent key, in each thread's own block, on two nodes | 1,152 blocks in 2.7 s, where 034860e4 did 3,403. The key's write lock went to and fro | Such a call is a read |

For the last row, three ways were weighed.

| Way | Result |
|---|---|
| Save what waits, and then read, as 034860e4 did | By reasoning: whether a block is split would depend on the map's contents |
| Drop the call once a look has found nothing to do | By reasoning: the look would pass the earlier flag. Another thread could remove the key and then miss the flag, which no order of one JVM allows |
| With nothing waiting, just read. Otherwise wait, and at the save look again under the other writes' locks. Take the key's lock only if it has changed | Chosen. 3,964 blocks, beside 1,930 for 034860e4. Each number is one run on a crowded machine, so only the lock's movement is sure: a test counts it |

A random comparison with unshared collections found nothing, in blocks of eight calls on maps, sets, lists, queues, atomics, volatile fields and views.

**Cost.** A skip list with the program's own order no longer waits, so it splits its block as before. A block with a waiting volatile write took about 60% more of its thread's processor time than at 034860e4, which saved it at once. The walk of the stack is a likely cause, but was not profiled.
A plain block, and a volatile write or a `put` outside any block, differed by less than the runs of one version did.

**Left.** A skip list's waiting `put` of a key of the wrong class fails the section at its save, with a message that names the `ClassCastException`. One JVM throws at the call.

**Tests.** `DeferredKeysIT`.

## Merges and bulk calls

An unused `putAll`, `addAll` or `getAndSet` now waits. So does a `merge` of an immutable value, if its function is written at the call and only does arithmetic on its arguments.
That a function captures nothing is not enough: `(old, more) -> old / more` would throw at the block's end, and another could read a static field that has changed by then.

| Still saved at once | Why |
|---|---|
| Any other function, as of `compute` | It could throw, or see the block's later writes |
| `updateAndGet` and its kin | Callers take turns under a second lock, and a batch of additions takes only one for each |
| `compareAndSet` | One that fails needs only a read lock. In a batch it would pass the write lock around |
| A `putAll` past 1,024 keys | That is the bound on a batch's locks |

**Cost.** A waiting `merge` is shipped to a hot key only if it is the block's one addition. With others, the batch takes the key's lock, as it does a counter's.

**Tests.** Nine more kinds in `DeferredAdditionsIT.anAdditionIsSavedWithTheWholeBlockOrNotAtAll`, and `waitingMergesAddUp_andAFunctionThatCanThrowDoesSoAtItsCall`.
