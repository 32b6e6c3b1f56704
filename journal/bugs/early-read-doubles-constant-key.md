# A constant that was read before its class had run became a second key

Found by a model acting as a tester of fixes. The first fix for [`constant-runs-initializer-on-reader`](constant-runs-initializer-on-reader.md) caused it.

- **How it showed:** `Roles` had a logger and a constant `ADMIN`. A node printed a stored map, and only then named `Roles.ADMIN`. Its look-ups missed, and `merge` left `{admin=100, admin=1}` for every node.
- **Cause:** The read gave a copy, so as not to run an initializer with effects. The woven `==` took it for the constant, but collections compare by `equals`.
- **Fix:** A node that has the field always reads its own constant, and runs the initializer for that. The scan of initializers and the stand-ins for strings and boxes are deleted. An initializer that reads the stored constant before it has made its own gets an exception, since a copy would do the same harm.
- **Test:** `StaticConstantsIT.aKeyThatIsReadBeforeItsClassHasRunIsStoredOnce`, `aConstantThatIsReadBeforeItsClassHasRunIsTheReadersOwn` and `ConstantInitializersIT.anInitializerCannotReadAConstantThatItHasYetToMake`.
- **Cost:** The earlier bug is open again.

A node that lacks the constant, or has other data in it, doubled keys too, since each writer stores its own copy. It now reads the first copy that it met in place of any other with the same data: see `twoNodesCopiesAreOneKeyWhereTheConstantDiffers`.
Two copies can still be two keys there if the program keeps one across the loss of its lease, or if the node met a third with other data first. The woven `==` takes them for one.
