# A copied attribute thousands of objects deep threw StackOverflowError (fixed)

**Found** by a model while fixing or testing other bugs.

**How it showed.** `setAttribute` with a chain of 3,000 objects that cannot be shared threw the raw error.

**Cause.** Packing and unpacking call themselves for each part.

**Fix.** `Copier` turns the overflow into an `UnshareableException` that names the remedy. It comes before the copy is stored, so the old value stays.
Unpacking does the same, since another node's stack may have less room.

**Test.** `FaithfulCopiesTest.aChainTooDeep…` and `aStoredChainTooDeep…`; `CopiesIT.anAttributeTooDeep…`.

**Not built.** A fixed limit would be the same on every node, but would refuse chains that work today. Walks with a stack of their own would need no limit.
