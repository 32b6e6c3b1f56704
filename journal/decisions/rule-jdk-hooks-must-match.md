# Every hook in the JDK must find its place

Fixed: `fork-join-task-keeps-lock`.

**How it showed.** On JDK 25, a refused store ended a `ForkJoinPool` task before its `unlock`, and the lock stayed held. On 17 and 21 it was freed.

**Cause.** The hook was in the handler of `ForkJoinTask.doExec`. On 25, an inner class catches the exception first. So every kind of task that `ForkJoinTask` and `ForkJoinPool` declare is woven, whatever its name.
That alone hooked nothing, since the inner class catches `Exception` and only handlers of `Throwable` were sought. The check below found that at once.
The test then showed the same leak in `invokeAny`, so any method there that calls a `Callable` counts as running a task.

**The wider fault.** The weavers matched private names and never checked that they had. And the JDK's classes were woven outside the transformer's `try`, so the JVM would have ignored a failure.

| Option | Verdict |
|---|---|
| Refuse every release but 17, 21 and 25 | Refuses JDKs that work, and trusts an update that renames a method |
| Record each release's exact hook sites, and compare | An update that only adds a lambda would be refused |
| List the hook that each method must have, and look for it in the woven class | Chosen, as `JdkHooks` |

A failure of either transformer yields a class file that the JVM rejects, so the redefinition fails and no hook is dropped.

**What it cannot see.** A JDK that keeps a hooked method and adds a way round it, as 25 did. Only tests on that JDK find those, so the messages name the three that are tested.
Hooks that go on every public method or array field of a class need no entry.

**Tests.** `FutureLocksIT.aForkJoinPoolsTaskThatMissesItsUnlockLeaksNoLock` and `UnknownJdkIT`, on 17, 21 and 25.

**Cost.** With [the rule for other agents](rule-other-agents.md), `java -version` under the agent went from 0.46 s to 0.54 s: medians of nine, on four cores of a busy machine.
