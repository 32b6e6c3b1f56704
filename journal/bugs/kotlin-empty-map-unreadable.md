# Kotlin's `emptyMap()` could not be read back

- **Found** by a model, in the search for the bugs of `61f5d626`.
- **How it showed:** Its writer read it, and any other JVM got `LinkageError`.
- **Cause:** `EmptyMap` is not a public class, unlike `EmptyList` and `EmptySet`, so reflection refused its `INSTANCE`.
- **Fix:** The field is made accessible. What is already stored reads back.
- **Test:** `ShopIT`, whose `Wallet` now holds all three, and is read by a second JVM.
