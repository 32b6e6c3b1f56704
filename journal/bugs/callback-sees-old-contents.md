# callback-sees-old-contents

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** `removeIf(any -> list.size() > 4)` emptied a `LinkedList` or a `ConcurrentLinkedQueue`, and `replaceAll` gave wrong running totals.

**Cause.** Every callback ran before the first write.

**Fix.** `replaceAll` writes each result at once, and `Replacements` puts the old ones back if one cannot be shared. A copy-on-write list still works on a copy, as the JDK's does. `Sieve` and `Sweeps` put removals off until the filter looks at the collection or throws. Removing at once would cost a list one splice for each element, and a queue one batch.

**Test.** `CallbacksIT.aLinkedListsFilterSeesItsOwnRemovals` and `aReplacingFunctionSeesItsOwnResults…`; `BulkQueueCases.aFilterSeesItsOwnProgress…`.
