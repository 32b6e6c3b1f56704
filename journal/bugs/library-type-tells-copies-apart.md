# A library's `==` on its own type told a constant from its copy

- **Found** by a model, as the price of [a saving](../decisions/strings-without-interning.md#unshared-code): a library's `==` was woven only where both sides had the JDK's types.
- **How it showed:** `Grade.areOne(stored, Band.LISTED)` was false in a library, and true in the program. So was a registered value that had been read before its constant's class ran.
- **A second cause:** the survey passed over every `this == other`, to spare most `equals` methods the weaving. `boolean isNone() { return this == NONE; }` has that shape too.
- **Fix:** every comparison is woven, unless a side is an array, a `Class`, a `ClassLoader`, an `Enum` or a `Thread`. One with a library's type first tests a flag.
  `LibraryTypes` sets it once a class with a library's supertype has a copied constant, or has both a constant and a shared instance.
- **Test:** `StaticValuesIT.aListedConstantIsOneUnderALibrarysOwnType`, and the one after it. Both failed before.
- **Cost:** not settled. Gson round trips with nothing shared took 37.1, 22.6, 23.2 and 41.6 ms before, and 24.6, 22.7, 30.9 and 43.0 ms after, in turns on three cores of a machine with a load of about 100. An application's start was not timed.

| Not chosen | Why |
|---|---|
| The full hook, with no flag | A library that compares its own hashed objects, as a compiler does its types, would pay four look-ups for each false answer |
| A mutable call site, which the JIT folds | It saves one load, but needs method handles in the interpreter, and inside class loaders |
| Weaving libraries again at the first copy | The calls that are under way would keep their old code |
