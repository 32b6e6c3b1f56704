# An atomic body that threw kept a part of its parallel stream's writes

- **Found** by a model acting as a tester, with programs of its own. 61f5d626 has it too.
- **Showed:** a body booked 64 seats through a parallel stream and then threw. 36 stayed booked.
- **Cause:** only the body's own thread is atomic. The parts that ran on other threads saved at once, and the program does not choose which do.
- **Fix:** in an atomic body a stream is made sequential as its terminal operation begins, so it runs on that thread.
- **Not chosen:** refusing a fork's write, which stops bodies that do not throw. Or running each fork at once on its forker, which never ends on some endless streams.
- **Test:** `AtomicBodyTasksIT.aBodyThatThrowsKeepsNoWriteOfItsParallelStream`.
- **Cost:** such a stream uses one core, and its parts cannot wait for one another.

**Left open at first:** a task that the body hands over itself, a `RecursiveAction` too, saves on its own, and that stays if the body throws.

**Built and undone,** as "Run an atomic body's fork at once, on the body's thread". Each of these bodies threw at its end:

| The body | Before | With it |
|---|---|---|
| Books 64 seats in a `RecursiveAction` | 63 stayed | None stayed |
| The same, through `pool.invoke` | 64 stayed | 64 stayed |
| Books one in a `CompletableFuture` | It stayed | It stayed |
| Forks a consumer, and then feeds it | Ended in 36 ms | **Hung** |
| Forks three calls of 300 ms | 325 ms | 915 ms |
| Forks a task that records the attempt, and never joins it | Recorded | **Lost** |

**The choice.** At a task's release, nothing tells a part of the body from a task that stands alone, such as that record, since a join comes later or never. The release can do one of three things.
It saves, which is this bug. It waits for the body or throws, which stops every body that joins such a task and does not throw.
Or it gives its drafts to the body and returns, and then a task that has confirmed its write to a customer can lose it. That breaks the first promise, so it was not built.

**Chosen for `forks-escape-atomically`: it waits.** A body that joins a writing task was never atomic, so stopping it with a remedy is no loss. A body's task counts as having read its drafts.
It saves after the body, throws if the body has thrown, and throws after 2 s if the body is still running.

A first version did only that, and missed a task that began after the body had thrown: a link to a section ended with it. So the link to a failed body is kept until
the task begins, and passes from one step of a coroutine to the next. The first refusal ends it. Otherwise an event loop that a failed body had started by chance would have all its later tasks refused.
