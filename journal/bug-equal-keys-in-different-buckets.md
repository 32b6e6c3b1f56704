# A concurrent map held two equal keys

Partly fixed.

- **How it showed:** `get` missed, and `putIfAbsent` made a second entry, for a program's own `Map.Entry`, a record whose accessor copies an array, and registered values that are equal but have different texts.
- **Cause:** each was placed by something other than what its `equals` compares.
- **Fix:** the first two are refused. Placing them otherwise would move stored keys.
- **Test:** `EditedKeysIT`.
- **Still open:** the registered values. `registerValue` asks that equal values give equal text, and one value cannot show that they do not. Refusing all such keys would stop programs that are right.
