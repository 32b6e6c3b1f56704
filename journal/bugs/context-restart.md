# After a restart in a new class loader, a root gave a bare `ClassCastException`

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** 49 of 50 starts got "Cart cannot be cast to Cart".
- **Cause:** A node shares one class of each name, and `heap.root` returned the first loader's instance.
- **Fix:** `root` throws the error about two class loaders if the supplier's loader has another class of the root's name. Restarting is still not supported.
- **Test:** `EditedNamesIT`.
