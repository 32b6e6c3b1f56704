# A long page broke a loop over a new collection in a copy (fixed by a rule)

[Attributes are shared or refused](../decisions/rule-share-or-refuse.md) has the fix, and what is left. This page has the earlier attempts, and the tests of that time.

- **Found** by a model acting as a tester of the clients. The release has it too.
- **Showed:** a request gave a copied attribute a new list, and printed it. With 1,000 lines that threw `ConcurrentModificationException`, and with 20 it did not.
- **Cause:** the save at the buffer's overflow shared the list under its iterator.
- **Tried, and undone:** [holding the output back](../decisions/rule-save-before-output.md). It ended this bug, and made worse ones.
- **Test:** `ContainersIT.aLongPageLoopsOverANewListInACopy`, which is expected to fail.
