# A draft of a collection showed another key's value

**Found** by a model, in the search for the bugs of `61f5d626`.

Fixed.

**How it showed.** One thread put a key. Another, under another shared lock, removed one and put one. The first thread's `get` then returned its own value for the other's key. Only its release threw.

**Cause.** A draft's steps name slots, and were laid over the newest version though its entries had moved. The conflict was looked for only at the release.

**Fix.** When the version beneath a collection's draft changes, the read makes the release's check, and fails the section there. A task checks its parents' drafts too.

An unsaved batch has the same flaw for the threads that took a lock behind it, until its refusal comes. So a read that has laid its steps over a version that they do not suit waits for its result.
It does not fail at once, since the version may be an older moment's, and the batch sound.

**Test.** `UnseenChangeIT.aDraftIsNeverReadOverACollectionWhoseEntriesHaveMoved`, and `DoomedEditScenariosTest`.
