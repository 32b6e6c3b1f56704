# `compareAndSet` never found a constant that `==` did

Found by a model acting as a tester of fixes.

- **How it showed:** On a second node, `ref.get() == ROUTES` held for a static final `List.of(new Route(...))`, but `ref.compareAndSet(ROUTES, next)` always failed.
- **Cause:** A constant value that holds a shared object is read as a copy with the constant's name. `==` compared the names, and `compareAndSet` the parts.
- **Fix:** `ScalarKind` asks `ConstantValues.areOne` too.
- **Test:** `StaticConstantsIT.compareAndSetFindsAConstantValueThatHoldsASharedObject`.
- **Cost:** A look-up of the name, on a node that has read such a copy.
