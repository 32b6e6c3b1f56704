# Two array hooks did not do what the JVM does: fixed

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** `Catalog.items()[0]` threw `IllegalAccessError` where the element class was not public, with nothing shared. `readFully` on short input left zeros in a shared buffer.
- **Cause:** the hook's result was cast to the element type, and a cast checks access. A lent copy was written back only after a normal return.
- **Fix:** the cast is to the nearest class that the code may name. A method that passes such a value on would then not verify, and only the real load gives the exact type with no access check. So there the load stays the JVM's, and throws for a shared array. A call that can stop halfway gets a handler that writes the copy back, and `arraycopy` keeps the elements before one that does not fit.
- **Wrong guess:** that an `Object[]` variable avoids the cast. The verifier still knows the array's own type.
- **Test:** `ArrayHooksIT`. **Cost:** the agent reads the class file of each element type that a library takes from another package.
