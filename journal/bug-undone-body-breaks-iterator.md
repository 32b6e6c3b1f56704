# An undone `atomically` still ends the loop around it (open)

- **Found** by a model acting as a tester of the clients. The release has it too.
- **Shows:** a loop over a list removes an element inside `heap.atomically`, whose body then throws. The list is whole, but the loop's next step throws `ConcurrentModificationException`. Nothing is lost.
  Likewise a map's entry object keeps the value of an undone `setValue`.
- **Cause:** `Edits`, which stands in for `modCount`, belongs to the node and is not undone. Nor is an entry, which is an unshared object.
- **No fix was built.** The body would have to note each collection that it resizes, and put `Edits` back unless another thread has changed it since. The JDK throws at the same step after any removal.
- **Test:** `AtomicityIT.aLoopGoesOnAfterARemovalThatIsUndone`, expected to fail.
