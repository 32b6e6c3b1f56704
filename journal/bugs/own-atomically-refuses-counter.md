# An atomic body's addition was taken for another node's

Found by a model acting as a tester of the fix for `singleton-monitor-two-nodes`, which had caused it.

- **How it showed:** On one node, a thread counted a concurrent map under an unshared lock while another's atomic body added a key. Its own addition was then refused.
- **Cause:** The node took the key for counted once `put` had returned, though it was not yet published.
- **Fix:** `CountedAdditions` does so only once the body has left the key's lock.
- **Test:** `UsedNumbersIT.anAtomicBodysAdditionIsNotTakenForAnotherNodes`.
- **Cost:** A look at the node's locks for each key that an atomic body adds.
