# A session refused a read-only view of a whole collection (fixed in part)

- **Found** by a model acting as a tester of the clients. It was a regression.
- **Showed:** `setAttribute` threw `UnshareableException` for an unmodifiable view of a `Properties`, `Hashtable`, `Vector` or `nCopies`. The release copied the contents.
- **Cause:** a view's copy follows what it wraps, and these classes cannot be copied.
- **Fix:** a view of one of them is copied as its contents again. Nothing else in a session can hold what it wraps, so it has nothing to follow.
- **Still refused:** a view of an `IdentityHashMap`, or of a synchronized or concurrent collection that can be neither shared nor copied. Its contents alone might find keys otherwise, or miss changes to what it wraps. So is a set that cannot find its own elements.
- **Test:** `FaithfulCopiesTest.aViewOfAWholeCollectionThatCannotBeCopiedKeepsItsContents`.
- **Cost:** none.
