# A change to a copy was lost once its request had ended (partly fixed)

[Attributes are shared or refused](../decisions/rule-share-or-refuse.md) has the main fix, and [the last section](#a-call-that-throws) has what is left. The others have the earlier attempts, and the tests of that time.

**Found** by a model, in the search for the bugs of `61f5d626`.

**How it showed.** A background thread marked a copied order as paid, with or without `setAttribute`. Other nodes read it as unpaid.

**Cause.** The change was left to the request's next save, which never came.

**Fix.** `setAttribute` saves a changed object at once, through whichever view of the session it is called. For a change in place,
`LateChanges` looks at the objects that requests have left, and at those that a kept session hands out. It looks before the
session's lock is recalled, so the next request on another node sees the change, and at growing intervals, for a node that no longer has the lock.
The thread may be in mid-change, so that save copies new parts and does not share them, or the thread's next write would throw.
A later request on that node has the same object, and its save could meet the thread in a collection. That failed the request, and dropped the object
with half of the thread's work saved. Such a save now tries again, for up to 10 s.

**Test.** `CopiesIT.settingAChangedObject…`, `aSaveWaitsOut…` and `aChangeInPlaceAfterTheResponse…`.

**Cost.** For sessions with a changeable copy of the program's: a recall waits for one local look, the lock no longer goes back ahead of
its recall, and there are about 120 looks in half an idle hour.

**Left.** A change in place to an object that was kept while another node changed the attribute, or that races with that node's request.
A long poll that has since taken the object over saves it only with its own output, which widens that race: saving for it could tear its blocks.
It is also lost if the node dies or evicts the session before the next look, or loses its lease in that save. `aChangeInPlaceToAnOutdatedObject…` shows the first.
Looking cannot refuse a write that has already returned. Only a barrier on each write could.

## A barrier was built, and undone

It is in the commits "Save or refuse each write to a kept copy as it is made", "Hear of a library's changes to a kept copy's collections" and "Leave a copy to the block that is changing it".
The agent told of each write to the application's fields and arrays, and of each call that changes a collection, a `StringBuilder` or a library's object. Such a write then saved the copy before its thread went on, or threw.
Under a shared lock or the copy's own monitor, that waited for the block's end.

It did end the loss. Of 44 cases with 18 kinds of write, 37 failed without it and none with it. Under 35 s of concurrent requests and workers on two nodes, none of 2,609 confirmed changes was lost.
It missed the JDK's own writes, as by a `Formatter`. An uncached Spring Boot start took about 6% more processor time for the hooks in libraries alone.

But a model acting as a tester found that it broke plain programs, with no fault:

| The program | Without the barrier | With it |
|---|---|---|
| A cart holds an object of the node's own catalog, and another node changes the cart | Works | Every later write to that object throws, for all visitors |
| A worker calls `add`, which makes two writes, and then `setAttribute`, while another node adds too | 147 calls, all whole | The lock leaves between the writes. After 87 calls the count was 173 for 195 items, 21 of them twice |
| A worker adds 10,000 rows, and then sets the attribute | 26 ms | 3,194 rows after 25 s |
| A worker changes the copy, and then signals a request that waits on another node | 8 ms | Both stall for 20 s |
| A worker fills the copy inside `heap.snapshot` | Saved | Throws |
| A worker reads, changes and sets the attribute under the session's mutex | Works | Always throws, though the change is saved |

The last two could be mended. The first four come from the design. One write does not tell whose object it is, or where the program's change ends. Saving later than the write
is looking again, and cannot refuse. Refusing only writes to objects that are known to be outdated keeps the first failure, and misses those that the node has not yet heard of.
Those faults are commoner than the loss, so the barrier was removed. `CopiesIT.anObjectOfTheNodes…`, `aWorkersFirstWrite…` and `aWorkerMayChange…` keep such programs working.

A write that returns with no hook cannot be refused or saved before a crash, and a hook on each write broke the programs above.
A barrier only under shared locks misses these writes, which take none. Merging an outdated object's change into the newer copy would invent a state: two threads that each add one to a count both write the same number.

## A write to an outdated object throws

The hooks that tie a copy to a block see these writes too. `CopyWatcher` now throws at one if the session has a newer version of that copy.
The catalog's object stays writable, since the refusal covers only objects that the node unpacked, and writes by a task of a request that had the attribute.

- **Cost:** each write to a copy looks up the thread's request. One after the response also reads the stored copy's version.
- **Tests:** `CopiesIT.aChangeInPlaceAfterTheResponseIsRefusedIfTheObjectIsOutdated`, which replaces a test that asserted the loss, and `soIsOneByAThreadThatWorksForNoRequest`.

## The first late write fetches the session's lock

That refusal read the version with no lock, so it could miss another node's change of a moment before. And a loss needed no race at all.
Once another node had read the session, no recall was left to make this node look, and its next look could be minutes away. The next request there overwrote the change.

Now the first write since the lock has left takes that lock, for up to 2 s, and judges under it. It also has the node look before the next recall. Later writes cost no lock.

- **Cost:** one round trip for that write, or the rest of a request that holds the session on another node.
- **Tests:** `CopiesIT.oneAfterTheSessionHasMovedIsThereForTheNextRequest`. The two tests of the refusal again write straight after the other node's request.
- **Left:** a rival request that holds the session for over 2 s, a recall between a hook and its write, a write by another request's own thread, an object that the program made, and a crash.
  Refusing every write outside a request would end "get, change, `setAttribute`", which the manual teaches. `oneThatRacesWithAnotherNodesRequestIsSavedOrRefused` is expected to fail.

Commit 55db88d6 tried waiting for the whole lock timeout, and then throwing. It failed a right program, `aRequestOnAnotherNodeMayWaitForOne`, after a stall of 30 s, and was removed.
The expected failure did not pass in that one run either. Its page does not catch that exception.

## A change needs the session's lock

All the attempts above tried to keep the late write working, and so had to learn afterwards who had written and where its change ended. Two of their tests demanded opposite things of runs that look alike
(`aRequestOnAnotherNodeMayWaitForOne` and `oneThatRacesWithAnotherNodesRequestIsSavedOrRefused`), so one program had to be refused. Shared attributes already refuse it.

**The rule.** `CopyWatcher` lets a write or a hand-over pass only under the session's lock, or in a task of a request that has the copy and has not begun its last save. Anything else throws first, and names `withLock`.
A block that has already written is refused with it. That removed `LateChanges`, the node's holding back of a recall for it, `Contact` and `Contacts`, and the sets of written objects by which a `Claim` told two threads' changes apart.

| Question | Options | Chosen, and why |
|---|---|---|
| Remove copies of the program's objects altogether | Judged by reading | No: it strands classes that cannot be shared |
| A request's tasks | Refuse them, as for shared attributes | Let them pass: a `Callable`, a stream and a parallel stream are ordinary requests |
| A task's block | Have it take the session's lock at its first write | A slim `Claim` stays. With the lock, a request could not wait for a block that only reads the copy |
| `list.size()` on a kept copy | Each call of the JDK was a hand-over, which would now throw | A receiver whose changes are all known by name is no hand-over. Its views count, when they are arguments |
| A catalog's object in a cart | Let strangers write the objects that the program made | They throw, and the message names `heap.root`. A webhook that marks a kept order as paid looks the same, and would be lost in silence. Strangers may still hand such an object to a library, or no page could show the product |
| A kept object in `withLock` | Refuse it | The job takes it over if it is up to date, so that wrapping the old code is enough |
| `Leftovers` | Delete it | It stays as a cache, or each request would unpack its login |

**A wrong guess.** The first version took the container's callbacks for strangers, and an error page for a request that had ended. Both are ordinary, and now count as the request: `aRequestsListenersAndItsErrorPageMayChangeACopy`.

**The price.** "Get, change, `setAttribute`" after the response throws, and so does logging a kept copy there. So does a task that changes its inherited security context after the response.
A request that ends amid its task's change in a block is now refused with that block, where the change used to be left to the block.

**Tests.** `HandedCopiesIT.afterTheResponseAChangeOrAHandOverIsRefused_butUnderTheLock`, `anyThreadMayReadACopyOrALogin_andChangeWhatHasLeftTheSession`, and in `CopiesIT` `aLateChangeThatRacesWithAnotherNodesRequestIsRefused_orWaitsForTheLock` and `aWorkerMayChangeAKeptCopyOnlyUnderTheSessionsLock`.

**Left.** The hook precedes the write. If the request ends between the two, as during a task's long call of a library, the change misses the last save. The node's next request saves it, unless another node changes the attribute first.
A task that makes two writes around the request's end has the first saved, and the second refused. `HandedCopiesIT.aTasksCallThatOutlastsItsRequestIsSavedOrRefused` was expected to fail.
A second hook after each write and call could report it, though no longer before the harm. It would double the hooks in every method of a web application, and was built only [later](#a-hook-after-the-write).

## A job that only read the cart was refused

An independent, model-run reading tried an `@Async` method that mails an order after the response. Logging the cart threw. So did `String.join`, `new ArrayList<>(lines)`, a getter's `Collections.unmodifiableList`, and the null check that `javac` puts in `cart::total`.

| Option | Verdict |
|---|---|
| Refuse only a part that leads to a text, an array or a library's object | No: a map's entry and a hash set's iterator also change with no hook |
| **Calls that are known only to read are no hand-over** | Chosen: loggers, `String`, `Objects`, `Optional`, formats, and the methods of the JDK's collections but for those that fill an argument. A call that the list lacks is still refused, which is loud |

Jackson and templates are still refused there. A part that the job has put in a list of its own reaches a library unseen, as one from a stream always did.
The test is the row `describe` of `HandedCopiesIT.anyThreadMayReadACopyOrALogin_andChangeWhatHasLeftTheSession`.

## Why the last save cannot wait for a change under way

Take a task that has handed a text to the JDK, and is parked when its request ends. In `aTasksCallThatOutlastsItsRequestIsSavedOrRefused` it is inside that call. In `aRequestDoesNotWaitForATaskThatHasMadeItsChangeAndGoesOn` it has returned, and waits for the client.
The hooks have seen the same in both. Waiting for the task hangs the second, and failing the request refuses it, though it is right. A wait with a limit slows every such request, and still loses the first.
These were judged by reasoning. Only the second hook would tell the two apart, and even that leaves the first of two writes saved alone.

## A hook after the write

**The rule.** A task's write or call that returns has been saved, or will be by its request. If the request began to end meanwhile, the task itself saves the copy under the session's lock, or throws.
The request says that it is ending and then looks, while the task writes and then asks, with a fence between. So one of them sees the other, and the request never waits for the task.

Each hook before a change now returns a `TaskChange`, or null. The woven code keeps that in a variable, and runs it afterwards. The thread that holds the session gets null.

| Question | Options | Chosen, and why |
|---|---|---|
| What a late write does | Throw, as a write that begins an instant later does | It is saved. A call such as `result.setResult(cart)` changes nothing, and often outlasts the request that it completes. So only a changed copy counts |
| How the second hook finds the first | A thread-local list, or a second look-up of each operand | A variable. A list needs a look-up after every write in the program, and must pair nested calls |
| The node's next request | Let it inherit the objects, as usual | It unpacks its own while a change is under way. Otherwise its changes would look like the task's, and its failed `atomically` could undo the task's unseen |
| In a block that has written shared objects | | Its batch saves the copy, as before |
| In a block that has written none | Save at once, or as the block ends | It throws. The first would save the copy ahead of the block's later writes. The second would take a lock inside another's release |

The options that lost were judged by reasoning. Two more gaps were found by reading, and have no test of their own.
A save may have packed a value that the task then puts back, so the task compares only while no save is under way. And a part that was added during a save had no watcher until the next one.

**A wrong guess.** Variable arguments were thought to be seen as they are stored in their array. But a store to a new array has no hook, so they were never seen, and a stranger's change through one was lost.
The call now hands over each of them. So a job that gives a kept copy's `Date` to `jdbc.update(sql, date)` now throws, as the manual always said. Loggers and formats still pass.

**Cost.** Each hooked write or call grows by about 7 bytes, and each operand that is handed over by about 4, so a few more huge methods pass 64 KB and lose their hooks.
A loop with two writes and three calls on objects of no copy took 14.5 to 18.0 ns a turn before, and 14.5 to 14.6 ns after, in three alternating runs on a busy machine.
A task's change to a copy also costs a small object, two atomic additions and a fence. One that meets its request's end may wait up to 2 s for that save, and then makes a save of its own. Those and the start were not timed.

**Tests.** In `HandedCopiesIT`: `aTasksCallThatOutlastsItsRequestIsSavedOrRefused`, `itIsRefusedIfALaterRequestHasChangedTheCopy_unlessItOnlyReads`, and the row `varargs` of `eachKindOfChange…`.
Seven of their cases fail without the change. The others show that a reading call and a block with a batch still pass.
A test in which a task counted in a field while its request ended, 20 times, passed both with and without it, and was dropped. No test can stop a thread between a hook and a plain write.

## A call that throws

A call that outlasted the request, changed a part and then threw skipped the second hook, and its change was lost. `formatter.format("%s%d", slow, "no number")` does that, and a program may well catch the exception and go on.

**Fix.** Each hooked call has a handler, which runs that hook and throws again. So has each changing method of a collection that the program made. If the change must be dropped, the refusal takes the exception's place, and has that as a suppressed one.

| Where the handler goes | Verdict |
|---|---|
| At the start of each of the method's own handlers | No: a refusal thrown there would skip a `finally` clause or a monitor's exit |
| Around the whole method only | No: it misses an exception that the method catches |
| **At the method's end, inside the same ranges as its call** | Chosen. The handlers that settle a lent array already did this, and both now use `CallHandler`. Calls outside every range share one handler |

**Cost.** Seven bytes of code for each handler, and an entry in the exception table for each call. Nothing runs unless the call throws.

**Tests.** The four rows of `HandedCopiesIT.aLateCallThatThrowsKeepsWhatItHasChanged` fail without it. `LibraryWeavingTest` now also has the JVM verify six libraries with these hooks.

**Left.** The task gets an exception, but only a part of its work is saved. `twoWritesAroundTheRequestsEndShareOneFate` is expected to fail.

- Of two writes around the request's end, the first is saved and the second throws. At that end the task looks just like [one that has finished its change](#why-the-last-save-cannot-wait-for-a-change-under-way), so no hook can help.
  The same holds for a call that the last save meets halfway, if the task's own save is then refused.
  Saving each further write of such a task by itself would pass that test. It was not built: it is [the barrier](#a-barrier-was-built-and-undone) again, and another request's change between the writes would still part them.
- The JVM allows no handler around a constructor's call of `super`. So a library's constructor that is called that way, changes a copy and throws, still skips the hook.

A second, model-run reading agrees with the first point: nothing marks where a task's change ends, so only refusing all tasks' writes, or waiting for every task, would end it. The second point has no such proof, and no test.
