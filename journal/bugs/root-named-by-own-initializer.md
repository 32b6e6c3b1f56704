# A root hung if its class's initializer named it

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** `heap.root("shop", Shop::new)` never returned on an empty heap if `Shop` named that root in a static field. Nor did any other node's call.
- **Cause:** The supplier ran under the root's lock, and the inner call waited for it on another strand.
- **Fix:** The outer call gives the lock up, so the inner one makes and saves the root, and both return that. It does the same after a second if an initializer on another thread is naming the root, since the supplier may be waiting for that class.
- **Test:** `RootsIT`.

Letting the inner call share the outer one's lock would hand out a root that is not yet saved. Throwing would leave the class unusable.
