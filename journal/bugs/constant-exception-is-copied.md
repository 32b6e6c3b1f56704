# A delegated call threw a copy of a constant exception: fixed

- **Found** by a model while fixing or testing other bugs.
- **Showed:** `catch (SoldOut e) { if (e == SOLD_OUT) ... }` took the other branch, but only when the call had left its node.
- **Cause:** results were matched to the constants that the body had read, and exceptions were not.
- **Fix:** the answer also names the constant. The caller throws its own, or the copy if its version has none. Keeping such calls in place was not chosen: a constant exception is a sign of a hot path.
- **Test:** `DelegationIT.aConstantExceptionIsTheCallersOwn`. **Cost:** one more value in an answer that is an exception.
