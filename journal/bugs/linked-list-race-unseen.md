# linked-list-race-unseen

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** What one thread added to a `LinkedList` while another shared it was lost, and neither was told.

**Cause.** The check after a sharing read the plain list with `super.iterator()`, which calls the shell's `listIterator`, and so compared the image with itself.

**Fix.** It calls `super.listIterator(0)`.

**Test.** `CallbacksIT.aLinkedListThatChangesWhileItIsBeingSharedIsRefused`.
