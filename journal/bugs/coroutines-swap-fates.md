# Two coroutines swapped their fates

Fixed.

## How it showed

At 770b725a, on a quiet machine, the case `coroutine-misses-writes` failed after passing in the two full runs before it.
A failed block and a failed atomic body had each left a suspended coroutine. Both resumed together and called `delay`. The block's was refused, and the body's saved:
the reverse of the rule.

## The cause

The guess was that a parent passes through the timer thread. That was half of it, and explained only the needless refusal.

1. Kotlin starts its one timer thread at the first `delay`. If the body's coroutine won that race, the thread was the body's task, and gave the body's link to each coroutine that it resumed.
2. A task and all its subtasks had one link, and the first refusal cleared it for all. So the stranger used up the refusal, and the body's coroutine saved.

The second needs neither Kotlin nor a race. A failed body's task submits three writes: one is refused, and two save.
With the order forced, the old code swaps the fates (`after-body` in the case), and does not if the timer is running already (the control).
A first control only called `delay` once, and failed too: the timer ends after an idle second, so the race recurs all through a program's life.

Reading for the same kind found more. Each has a test that fails on the old code:

| Program | What happened |
|---|---|
| A failed body's coroutine calls `yield` or `withContext`, or waits for a callback, more than once in a function. Or it is unconfined | It saved. The link went from step to step, but Kotlin reuses a step's object, or runs it in place |
| A block is the first to call `delay` | While it lasted, a stranger's coroutine that the timer resumed read its drafts |
| A failed body makes a future, and a good body submits it | It saved. The later link replaced the earlier |
| A failed body schedules a periodic task, whose first run only reads | The later runs saved |
| On JDK 25, a failed body is the first to schedule a task on a `ForkJoinPool` | A stranger's task was refused, through that pool's timer |

## The fix

- Each task has its own link to the body, which only its own refusal clears. What they have read stays common.
- A coroutine's links are kept by its `Job`, and each step takes them from there. `withContext` and other scopes use the very same link, so that their work can be repeated.
- A future or a coroutine has its parents from when it was made. A thread that passes it along adds no body that has ended, whichever library that thread is from.
- The timers of Kotlin and of the JDK inherit nothing, as a pool's threads do not. That is needed while the block is still open.

## Options

| Option | Result |
|---|---|
| Only exempt Kotlin's timer | Not built. The case would pass, and two of those three writes would still save |
| Pass a failed body's fate on for good | Not built. A task that repeats a refused subtask, as the exception tells it to, would never end. Nor would a dispatcher that the body had started ever work again |
| A refusal frees only the tasks that led to the refused one | Not built. A poller that submits its work and then its next run is never freed, since that run is the refused task's sibling. The chain also grows without end |
| Keep a coroutine's link on its steps | Not built. Nothing tells a coroutine's next step from its child's first, so an actor that one failed body had woken would have every later child refused |
| Use up a future's link as it begins | Built, and an asynchronous stage saved. It begins on the thread that completes its source, and only then goes to its executor. The relayed link had hidden that |
| Clear a pool's thread only if its first task has links | That was the old code. Once steps had none of their own, the thread that a body had started kept its link, in one run of two |

**What is left.** After the first refusal among a task and its subtasks, what they hand over from then on is free, except forks. A loop that is still submitting
the body's work makes the same calls as a repeat or a dispatcher. It is in [known-issues.md](../../docs/reference/known-issues.md#threads-and-blocks).

**Cost.** Each step of a coroutine looks up its `Job`. Each hand-over by a body's task makes a link. Taking a lock does nothing new. None of this was timed.

**Tests.** `FailedBodySubtasksIT`, and the case `coroutines-swap-fates`. The two racing expectations are back in `coroutine-misses-writes`, unchanged.
