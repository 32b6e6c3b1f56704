# An added field read zero if its helper got the object indirectly

- **Found by:** an independent, model-run test of the clients and connectors.
- **Showed:** a constructor set a new field through a builder, a holder's field, a list, a generic interface or another class's `Consumer`. An older object read 0, where it should throw.
- **Cause:** `Callees` followed only the calls that it saw take the object. Any other way out counted as no store.
- **Fix:** once a constructor uses `this` for more than its own fields and methods, all its calls into the program are followed, with the objects and lambdas of the statics that they read.
- **Tried and removed:** 5d075022 also refused fields that reflection may set, and took a function of unknown origin for any of the program's that takes the class.
  An independent, model-run test of it found five of seven right classes refused, mostly over a lambda that the constructor never calls. Left to try: only stores that name their field.
- **A field updater** or a `VarHandle` was never part of this bug: such a class cannot be shared, and says so.
- **Still open:** a store by reflection or in a library's code, and a function of the JDK's types that comes as an argument, from a factory or from a list. To refuse all fields whenever a library gets the object would fail each constructor that logs or registers it.
- **Cost:** more class files are read for such a constructor. Its helper's store to that field of another object now counts too.
- **Tests:** `FirstValuesIT.soIsOneThatGetsTheObjectInAnyOtherWay`. The five after it are expected to fail.
