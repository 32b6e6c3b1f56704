# A sort of `Arrays.asList` was lost if another thread shared it meanwhile

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **Showed:** both calls returned, and the next JVM read the old order.
- **Cause:** the JDK's list looked whether its array was shared only as a call began.
- **Fix:** woven callers of `List.sort`, `List.replaceAll` and `Collections.sort` look again afterwards, and throw if a write was lost. A hook in the JDK's class would miss the call that is under way when that class is rewritten.
- **Test:** `PastTheWeavingIT`. **Cost:** a class comparison after each such call.
