# An unchanged object could not be set in a session again (fixed)

- **Found** by a model acting as a tester of the clients. It was a regression.
- **Showed:** a train from a node's cache was an attribute, and part of a cart too. Once another node had changed the cart, `setAttribute` of that train threw `ConcurrentModificationException`, each time.
- **Cause:** the two attributes were packed together. An object that was only part of its version was refused, since its tokens could not be compared with that.
- **Fix:** the version is unpacked, and the attribute's part of it is compared. An unchanged object leaves the session as it is. A changed one is still refused, since saving it could undo another request's change.
- **Test:** `CopiesIT.aKeptObjectThatWasStoredWithAnotherIsSetAgain_unlessItHasChanged`.
- **Cost:** one unpacking and one more packing, in that case alone.
