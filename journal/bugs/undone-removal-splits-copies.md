# An undone removal made two objects of one (fixed)

Found by a model acting as a tester, with a fuzzer of sessions.

**How it showed.** Two copied attributes had a cart in common. A body of `atomically` removed one of them and threw. After that each had its own cart.

**Cause.** The undo put back only the objects that the request had before the body. One that the body had both read and removed was unpacked anew.

**Fix.** `Copies.restore` also puts back those that were lent since its mark.

**Test.** `CopiesIT.anUndoneRemoval…`.

**Cost.** None.
