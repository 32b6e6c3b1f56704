# An atomic body that throws keeps a new root or a permit (open)

- **Found** by a model that [compared the manual with its promises](../decisions/what-the-manual-promises.md), by reading. Nothing was run.
- **Shows:** the root stays, with whatever its supplier took from the body's dropped writes. A permit of `heap.permits` stays taken, or given back. `truthful` says that such a body has no effect.
- **Cause:** neither call is part of the body's batch. `Roots.get` makes a root on a strand of its own, [since a static field may keep it](root-escapes-atomically.md).
- **Fix:** none tried. A root could join the batch unless an initializer names it, as a replaced root does.
- **Test,** expected to fail: `PermitsIT.aBodyThatThrowsKeepsNoPermit` and `norDoesItKeepANewRoot`.
