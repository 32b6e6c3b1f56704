# A loop over a new list in a copy broke at its first booking (fixed by a rule)

[Attributes are shared or refused](../decisions/rule-share-or-refuse.md) has the fix, and what is left. This page has the earlier attempts, and the tests of that time.

- **Found** by a model acting as a tester of the clients. It is a regression.
- **Showed:** a request gave a copied cart a new list of three lines, and booked each in a loop. One seat was sold, and then the iterator threw `ConcurrentModificationException`.
- **Cause:** copies join each batch, so they are packed in the midst of the program's work. Packing shared the new list under its iterator.
- **Fix:** `atomically` packs as other batches do, and copies what it can. On the request's own thread, setting an attribute again leaves the packing to the request's save.
- **Still open:** a new part that cannot be copied, such as one that is not `Serializable`, is shared with the batch. Its iterators then throw, and so does a later write to it by a thread without the session's lock. Leaving the copy out of that batch would let a failure keep the sale and lose the cart's line, in silence. A flush inside the loop shares any new part.
- **Test:** `CopiesIT.aRequestLoopsOverANewListInACopy`. `aRequestLoopsOverANewListInAPartThatCannotBeCopied` is expected to fail.
- **Cost:** a copy that `atomically` has changed is stored once more at the request's save. If a change in place makes a copy unsavable, the request fails at that save, and not at `setAttribute`.
