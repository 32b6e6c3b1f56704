# The turn to add to a counted map deadlocked with `heap.atomically`

Found by a model acting as a tester of the fix for `singleton-monitor-two-nodes`, which had caused it.

- **How it showed:** Under unshared locks, one thread counted a concurrent map and added two keys in an atomic body. Another counted it and added the second key. Neither returned.
- **Cause:** The turn is taken inside a key's lock, and an atomic body kept it to its end.
- **Fix:** An atomic body counts again, but takes no turn.
- **Test:** `UsedNumbersIT.anAtomicBodyKeepsNoOtherCounterFromAdding`.
- **Cost:** Such a body and another node can both take a map's last place. That is better than a hang, and `anAtomicBodyAndAnotherNodeNeverBothTakeAMapsLastPlace` is expected to fail.
