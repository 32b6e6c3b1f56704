# A new field with a random token had one value in all older objects (fixed)

- **Found** by an independent, model-run test of the services. After a release added `token = new BigInteger(130, RANDOM).toString(32)`, all stored users had one token, and another on each node.
- **Cause:** every `static final` field counted as a constant.
- **Fix:** a static counts only if it is immutable, and its own initializer passes the same proof. One that is shared, or is stored by its name, may still be the whole value.
  Calls that use the node's locale or charset, or any object's `toString`, no longer count either. The read throws, and names the field.
- **Cost:** `= String.format(...)` and `= "x" + Tier.GOLD` now throw, though they may be constant.
- **Test:** `FirstValuesIT.aStaticCountsOnlyIfEveryNodeHasTheSameForGood`.
