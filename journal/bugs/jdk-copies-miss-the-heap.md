# `toArray` filled a generator's shared array unseen

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** `list.toArray(n -> shared)` returned, and the array stayed empty. A clone by method handle was stored as its original.
- **Cause:** an array that a callback returns was only shown to the JDK. The clone kept its original's handle.
- **Fix:** the generator is wrapped, and a shared result is refused. A store refuses an instance that is not its handle's own.
- **Test:** `PastTheWeavingIT` for the generator; the case of this name also has the clone. **Cost:** a wrapper for each such call once arrays are shared.
