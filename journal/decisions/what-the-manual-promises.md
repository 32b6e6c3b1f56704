# What the manual promises

## The problem

A model compared the manual of 45bfa442 with the customer's brief and two older manuals. In 40 places it promised less than they had, often after a failing run. In 20 it contradicted itself.
And limits.md had rows whose tests were expected to fail, so open bugs passed as design.

## The decision

A promise keeps its words. Whatever falls short of it gets one verdict:

| Verdict | Means |
|---|---|
| Mended | The product keeps the promise, or the product was right and the words are corrected |
| Open | The README names the bug |
| Sound | One JVM does it too, it throws before any harm, or no fix is possible. Only these may be in [limits.md](../../docs/reference/limits.md) |
| Undeclared | None of those. It is a known issue from now on |

Rewording each promise to fit the product was not chosen, since that is how the gaps arose. The rows on open bugs went from limits.md to [known-issues.md](../../docs/reference/known-issues.md#in-detail).

Another model gave the verdicts at 2ff479da, and ran nothing. It read the code where the pages left doubt. Elsewhere it went by the manual and the bug's journal entry, and checked that each test method named here exists and is not expected to fail.

## Where it promised less

| | The weaker words | Verdict | Evidence |
|---|---|---|---|
| 1 | An unsealed rendering's lock starts a new moment | Sound | One JVM prints the same. `OneMomentIT.anUnsealedRenderingsLockShowsASecondMoment` |
| 2 | After eight lost moments, a rendering returns its first output | Open | `sealed-rendering-splits`. `RepeatedRenderings.repeat` still does |
| 3 | A fault can split a rendering | Mended, in part | It starts again or throws: `RenderingsInFaultsIT`. A stripe that goes during a second run is `sealed-rendering-splits` |
| 4 | A sealed rendering asks for its locks as it begins | Mended | `RenderingScenariosTest.soItDoesIfTheBlockIsFirstExposedDuringItsRoundTrip`. Only a race can tell of a block that it still passes |
| 5 | A failover can make calls throw, and leaves a backlog | Mended, in part | `KeptCopiesTest.aLongCheckInThatHoldsUpTheViewIsCutShortOnce`. `busy-failover-leaves-backlog` is open |
| 6 | A contended section can hang | Mended | `StripeSpeculationScenariosTest.oneThatMeetsASavedBatchsUnansweredPartGoesOn` |
| 7 | A right write can be refused after 50,000 batches | Sound | It throws, and saves nothing. `LockHistoryTest` |
| 8 | A signalled reader throws after 5 s | Sound | It throws before it reads. `OrderingsIT`. `reader-starves-block` is open |
| 9 | Timed calls outwait their limit | Mended | `Stalls.hasNoAnswer`, `TakersInOutageIT`. A timed `tryLock` behind a silent node still takes up to 10 s more, lest it refuse a free lock |
| 10 | `tryLock` fails if the last holder awaits another stripe | Open | `reader-keeps-healthy-lock`, `run-holds-lock-through-outage`. Otherwise that holder has not returned from `unlock` |
| 11 | One stripe's outage blocks others | Mended, in part | After a move: `MoveScenariosTest.soItDoesIfItLeftABatchOnTheSource`. The two bugs above are open |
| 12 | A move fails calls, and a removed stripe can be added again | Mended | `MoveScenariosTest.aLullFailsNoCallThoughItsNodeHasLostAnotherStripe`, `GrowthScenariosTest`. For a delegated call, see contradiction 9 |
| 13 | A final zero waits 2 s | Mended | `LostLinkScenariosTest.aFinalFieldThatIsSetDoesNotWaitForSilentServers` |
| 14 | A moment can miss an unrelated earlier write | Sound | [A proof](../bugs/moment-never-existed.md), and Java allows it |
| 15 | Reads go on after the servers vanish | Open | `stale-while-servers-are-gone`, now 0.4 s |
| 16 | A death can leave half a block | Open | `inner-write-splits-block`, also for output that is flushed in a block |
| 17 | Nodes that share no lock lose updates, or are refused | Open | `singleton-monitor-two-nodes`. The refusal is sound |
| 18 | A reader that a socket has told gets the old value | Open | `handover-inside-lock` |
| 19 | A failed atomic body keeps a new root, and later tasks | **Undeclared** | [failed-body-keeps-root-or-permit](../bugs/failed-body-keeps-root-or-permit.md). The tasks are `failed-body-work-saves` |
| 20 | A lost permit throws `PartlySavedException` with nothing saved | Sound | It only asks for a look. `PermitsIT.aLostPermitNeverSaysThatSavedWorkMayBeRepeated` |
| 21 | `CollectedException` drops unsaved changes | Sound | It throws, and they were never confirmed |
| 22 | A batch that is aborted for 30 s is refused | Sound | It throws. `SparedStripeScenariosTest.aBatchThatIsAbortedForTheWholeTimeLimitIsRefused` |
| 23 | Garbage is not freed in faults or at the peak | Open | `outage-fills-healthy-stripe`, `garbage-lags-at-peak`. [Repeated failovers](../bugs/failovers-starve-garbage.md) are mended |
| 24 | Tokens rise after a restore only with an option | Open | `tokens-fall-after-restore`, `slow-clock-restore-lowers-tokens`. Demanding the option is sound |
| 25 | Fewer attributes are copied | Sound | `setAttribute`, or the unlocked write, throws first |
| 26 | A copy is sent whole, and can lose a change | Open | `late-change-to-copy-is-lost`, `library-changes-copy-unseen`. Only what cannot be shared, or is listed, is sent whole |
| 27 | Storing a constant that can change throws | Sound | `StaticConstantsIT.anyConstantThatCanChangeIsRefused` |
| 28 | The JDK tells a stored string from its literal | Open | `jdk-tells-string-from-literal` |
| 29 | Native methods throw, and other agents lose writes | **Undeclared** | [tracer-sees-old-array](../bugs/tracer-sees-old-array.md): the README named only an earlier agent. The throw is sound. What native code finds by itself is silent, but [no Java code can see it](../bugs/native-reaches-shared.md) |
| 30 | Only HotSpot 17, 21 and 25 | Sound | The agent [refuses another Java](../bugs/untested-jdk-is-accepted.md) at the start |
| 31 | Shipped log lines are out of order or lost, and traces are cut | **Undeclared** | [saved-section-loses-log-line](../bugs/saved-section-loses-log-line.md). The order is mended (`LoggingIT`), but for `inner-lock-output-out-of-order`. Any JVM may cut a trace |
| 32 | A silent failure can take 2 s to notice | Sound | It only stalls calls, and is within the brief's "seconds" |
| 33 | A huge collection thrashes, and local fields have no bound | Open | `huge-collection-thrashes`. One JVM has no such bound either |
| 34 | Reading a constant initializes its class | Sound | So does one JVM. `constant-read-deadlocks-initializer` is open |
| 35 | The probes' port is plain | Sound | It is closed unless the operator opens it |
| 36 | `locks` misses a deadlock | Mended | The case `locks-misses-shared-holder` |
| 37 | A hot lock is fast only if it ships, and the peak has stalls | Open | `peak-stalls-unexplained`, `collapse-at-75000`. The first is among the README's main limits |
| 38 | A paused thread runs on | Sound | Nothing can stop it, and its changes are refused |
| 39 | Service can wait for all three servers, and a cut-off node expires | Sound | The first takes two faults, and refuses service. The brief asks for the second |
| 40 | Writes need a lock, statics are local, sizes have limits, a taken item dies with its node | Sound | Locks and sizes throw first. One JVM loses a taken item too. Statics are silent, but are outside the heap, as the README's main limits say |

## Where it contradicted itself

| | The two claims | Verdict | Resolution |
|---|---|---|---|
| 1 | A rendering has one moment, or two | Sound | As 1 and 2 above. calls.md now says at its start that a lock can show a later change |
| 2 | A failover only stalls calls, or they throw | Mended | As 5 above |
| 3 | An update is never lost, or not every race is caught | Open | As 17 above. The guides now tell that bug from one JVM's races |
| 4 | No task is early, or clocks must be right | Mended, in part | `HeapClock` takes out jumps of over 3 s: `WrongServerClockIT`. Smaller ones look like lag. `wrong-clock-at-restart` is open, and [suspended-time-is-not-counted](../bugs/suspended-time-is-not-counted.md) was **undeclared** |
| 5 | No run counts after `cancel`, or a task's own does | Sound | One JVM keeps those writes. The promise names another thread's `cancel`. `ExecutorIT.aPeriodicTaskCancelsItself_andThatRunCounts` |
| 6 | A failed body has no effect, or keeps roots and permits | **Undeclared** | As 19 above |
| 7 | `PartlySavedException` means that something was saved, or not | Mended | failed-calls.md names the permit |
| 8 | `UnshareableException` changes nothing, or drops writes | Mended | Its Javadoc names the delegated call |
| 9 | Other stripes' calls never throw, or any outage counts | **Undeclared** | [long-wait-blames-other-stripe](../bugs/long-wait-blames-other-stripe.md). It is not silent |
| 10 | A move fails no call, or it does | Mended | As 12 above. A moment of over 30 s can still throw, which is sound |
| 11 | A timed `tryLock` is never falsely refused, or it is | Open | As 10 above |
| 12 | Recovery needs no operator, or a failed sync does | Sound | A second sync can succeed without writing, so the fault is not over. `recovering` says so |
| 13 | Four behaviours are design, or bugs | Mended | As 3, 9, 11 and 13 above |
| 14 | Reads stall after 2 s, or within a lease | Mended | 0.4 s if the active is silent, and otherwise a lease. `LostLinkScenariosTest.norOnceARenewalIsOverdueIfTheServersVanishInSilence` |
| 15 | One port is plain, or two | Mended | security.md names both |
| 16 | `chaos` passes if all promises are kept, or if none is broken | Mended | Its help says the second |
| 17 | A server needs twice its capacity, or three times | Mended | Twice covers its use, and three times the limits that `ServerJvm` sets. sizing.md gives both |
| 18 | A switchover refetches all copies, or the changed ones | Mended | Both pages say the second |
| 19 | Only an expiry leaves a collected object, or `recover` too | Mended | The Javadoc names both |
| 20 | A failover's backlog took 9 s, or 70 s | Mended | They were two faults, and sizing.md gives both |
