# An undone `atomically` still ended the loop around it (fixed)

- **Found** by a model acting as a tester of the clients. The release has it too.
- **Showed:** a loop over a list removed an element inside `heap.atomically`, whose body then threw. The list was whole, but the loop's next step threw `ConcurrentModificationException`.
  A map's entry object kept the value of an undone `setValue`, so adding 1 to it saved 102 for 2.
- **Cause:** `Edits`, which stands in for `modCount`, belongs to the node and was not undone. Nor was an entry, which is an unshared object, or a sorted map's count of clears.
- **Fix:** a body notes those that it changes, and puts them back if it throws, while it still has its locks. See `Undoing`. `Edits` are now numbered, so that no iterator takes one that is put back for a new change.
- **Test:** `UndoneChangesIT`. Three of its tests failed before, and the others guard what was right.
- **Cost:** a small map for each body, with an item for each collection or entry object that it changes.

An iterator's own place is not put back. After an undone `Iterator.remove` it reads on, and throws at its next change, as before.
