# A tracing agent's own classes use a shared array's old contents (open)

- **Found** by a model that [compared the manual with its promises](../decisions/what-the-manual-promises.md), by reading. Nothing was run.
- **Shows:** they read old elements, lose their writes and lock only locally, whichever agent is listed first.
- **Cause:** they are [left unwoven](../decisions/rule-other-agents.md), since hooks there recursed while classes loaded. That does not prove that no hook could work.
- **Fix:** none. Weaving them as libraries broke the node.
- **Test,** expected to fail: `ShopIT.aTracersOwnClassReadsASharedArraysCurrentContents`.
