# scan-from-replaced-active (fixed)

**Found** by a model, in the search for the bugs of `61f5d626`.

**Showed.** A node that still reached a replaced active got a map's size and entries without a put that had returned elsewhere.

**Cause.** A scan takes no lock, and the active answered it from its own store.

**Fix.** A size, a first page and a moment's request for stamps wait until a record that was logged after the request is saved.
Later pages need not, since an iteration owes only what was saved when it began, and a node never goes back to an earlier view.

**Test.** `ScansTest`.

**Cost.** `size()`, `isEmpty()` and the start of an iteration take as long as a small write.
