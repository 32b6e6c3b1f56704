# An atomic body that throws keeps a new root (open), and kept a permit (fixed)

- **Found** by a model that [compared the manual with its promises](../decisions/what-the-manual-promises.md), by reading.
- **Shows:** the root stays, with whatever its supplier took from the body's dropped writes. A permit of `heap.permits` stayed taken. `truthful` says that such a body has no effect.
- **Cause:** neither call is part of the body's batch. `Roots.get` makes a root on a strand of its own, [since a static field may keep it](root-escapes-atomically.md).

## The permit

`BodyPermits` counts what a body takes and releases. If the body throws or its batch is refused, what it still holds goes back. After an unknown outcome it stays, since the program may find its work saved.

A first reading called this unsafe, because a `finally` outside the body would then release another thread's permit. So `ReturnedPermits` lets that release free nothing. It cannot know which permit a release is meant for:

| Guess | Result, by reasoning |
|---|---|
| The node's next release | The permit never really goes back |
| The thread's next, once it holds no other | With an outer permit, the inner `finally` frees that one early, and the limit is passed |
| That of the thread's latest acquire, and any release by a thread that has acquired none | Chosen. A wrong guess leaves one permit taken, which one JVM would have leaked too |

A release inside a failed body stays. Putting it off to the body's end would hang a body that releases and acquires again, and taking it back would leak the permit of each body that releases in a `finally` of its own.
A second, model-run reading agrees: another thread may have that permit before the body throws. `PermitsIT.norDoesItReleaseAPermit` is expected to fail.

As first committed, a permit that the body's worker had already released went back a second time. That freed another thread's, whose own `release` then threw.
So the body gives back that many fewer as threads have meanwhile released without an acquire of their own. If those were other permits, one stays taken, as in one JVM.

[A later rule](failed-body-swallows-later-release.md) replaces these guesses.

**Cost.** One small object and three uses of a thread-local variable for each `atomically`.

**Tests.** `PermitsIT.aBodyThatThrowsKeepsNoPermit`, and the three after it.

## The root

No fix can exist. The program may have kept the root, in a static field or a cache that no undo reaches. If the root were undone, that object would be an orphan that swallows writes, and the node cannot see whether it was kept.

**Test,** expected to fail: `PermitsIT.norDoesItKeepANewRoot`.
