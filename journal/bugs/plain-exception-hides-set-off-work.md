# A block that had woken a worker was told to repeat itself

- **Found** by an independent, model-run reading of the manual, and then shown on real processes. A block woke a worker by a semaphore, a latch or a flag, and its node was paused.
  It got `LeaseExpiredException` and ran again, so one sale gave two bonuses.
- **Cause:** only tasks, queued items and notifications counted as work that a section had set off.
- **Fix:** the application's signal through an unshared latch, semaphore, future, volatile field or atomic counts too. The block then gets `PartlySavedException` or `LaterBatchRefusedException`.
  A log line, a counter and a permit that is given back do not count, or hardly any block could be repeated.
- **Tests:** `RethrownRefusalsIT.soDoesASignalThatMayWakeAWorker` and `whatWakesNobodyDoesNot`. Tests that mark a point inside a block now use a counter, and not a latch.
- **Cost:** a block that sets a flag which no worker watches is told to look, and not just to repeat.
- **That left** work that starts through a socket, a library's queue, or a counter or collection that a worker polls.

## A second reading

A second, model-run reading found no proof that the rest cannot be fixed, and no attempt. Every call that `QuietCode` does not know as quiet could count, since loggers and meters are told apart already.

## Every call that is not known to be harmless

`WorkWeaver` puts a hook before each call that is not quiet, in place of the one that exposes the block. Behind an interface, `SetOffWork` goes by the receiver's class. A task's calls count for its parents.
Exempt are the JDK's calls that only compute, read or wait, and those whose signals have exact hooks, such as a pool's or a Kotlin coroutine's. A missing exemption only costs a needless look.

| Found on the way | Answer |
|---|---|
| The executor took every `PartlySavedException` for an outage. A task with a library call and too long a moment would have been repeated for ever | `Failures.isFault` goes by the cause |
| A watch's call was not repeated after that exception, so one with a library call would have missed a change in an outage | It is repeated |
| The check of the promises wrote its record to a file inside blocks, so each would have counted | It writes through `System.out`, and the judge is unchanged |
| With every write to an unshared concurrent map counted, the tests' own cues counted: they are counters in a map, filled by `computeIfAbsent` | A map's `merge` and `compute…` do not count. They are how programs count and cache |

**Cost.** A plain block stores one more flag as it takes a lock and as it ends. A block with a library call, even a harmless one, is told to look. A loop that repeats only on `LeaseExpiredException` now lets that through.

**Left at the time.** A worker that polls an unshared counter, a map's computed entry, or plain data under an unshared lock. Those make the same calls as a block that keeps statistics, which is then safe to repeat.
Counting them is one line each, and would tell most blocks to look. Calls that a library makes in a block of its own are not seen either.

**Tests.** `RethrownRefusalsIT.soDoesASignalThatMayWakeAWorker` and `whatWakesNobodyDoesNot` have the new kinds.

## Ordinary blocks that were told to look

Of about 50 kinds of call that set nothing off, 20 counted. Among them were argument checks, Guava's immutable collections, Jackson to a string, a logging context, looking up a meter, and making a library's exception.
Those are now exempt, by name, as are the getters of a servlet request or session. Any other library still counts, and so do Jackson's `readValue`, which may be given a socket, and a local `Stack`. `whatWakesNobodyDoesNot` has the new kinds.

A watch's call that had read one moment for too long was repeated 12 times if it had called a library, since `isTooOld` did not go by the cause. `MomentFailuresTest` covers that and `isFault`.

## Counters, computed entries and unshared locks

These were left out for fear of breaking retry loops, with no attempt. `LocalEffectsIT` now pauses a node under 18 blocks, each in a loop that repeats on `LeaseExpiredException`.
Thirteen keep statistics, fill a cache or use an unshared lock. Five only log, look, hit a cache or follow a block that counted.

| Option | Of the 13 loops | A block with a polling worker |
|---|---|---|
| As before | All repeat | Is told to repeat, and nothing more |
| Count them as work, and change the class. Built in 8374536d, and removed | None repeats: each gets `PartlySavedException` | Is told to look |
| Count them only once another thread has read them. Not built | Would vary from run to run, since a metrics reporter or a second request reads them too | Is missed if the worker polls after the exception is thrown |
| **Keep the class, and have the exception say so** | All repeat, and all are told | Is told to look, by the message and by `hasLocalEffects()` |

A metrics reporter and a worker make the same calls, and either may read long after the block. Only the program knows which it has. So the class goes on saying what is saved, which is true, and the exception adds what stays in the JVM.

**How.** The hooks that pass signals on already see counters, entries and locks, so they set `Section.hasLocalEffects`. `WorkWeaver` adds a hook for meters, system properties and the JDK's synchronized classes.
A task's effects count for its parents, and they outlast a `wait`. An unshared lock that is held around the block counts too. `Failures.in` marks the exception in place, so its class, cause and identity stay.

**Cost.** A block without such calls reads one more flag as it ends. A block with them writes that flag twice. This was not timed.

**What it does not do.** A loop that goes by the class alone still repeats, and its polling worker then acts twice, as after any exception that such a loop catches in one JVM. The program's own exception gets no note of local effects.

**Tests.** `LocalEffectsIT`, and `RethrownRefusalsIT.workThatAWorkerFindsByPollingACounterIsToldOfWithinThePlainClass`. The expected failure that asks for `LaterBatchRefusedException`, as the removed attempt gave, stays beside it, and so does the bug's line in the README: a loop that goes by the class alone is still misled.

A further, model-run reading agrees that this ends it. The attempt stopped 13 right loops of 13, and no narrower rule is in sight, since the reader that would tell them apart may come after the exception.
