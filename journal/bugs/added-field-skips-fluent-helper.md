# An added field read zero if its helper got the object indirectly

- **Found by:** an independent, model-run test of the clients and connectors.
- **Showed:** a constructor set a new field through a builder, a holder's field, a list, a generic interface or another class's `Consumer`. An older object read 0, where it should throw.
- **Cause:** `Callees` followed only the calls that it saw take the object. Any other way out counted as no store.
- **Fix:** once a constructor uses `this` for more than its own fields and methods, all its calls into the program are followed, with the objects and lambdas of the statics that they read.
- **Reflection** was not seen either. Now a reflective store refuses the field that its literal names, or all fields if it has none. A reflective call counts in that way for the object's methods. `Operand` finds the literals.
- **Nor was a function of the JDK's types** that came as an argument, from a factory or from a list. One whose origin is unknown now counts as each of the program's that takes the class.
- **A field updater** or a `VarHandle` was never part of this bug: such a class cannot be shared, and says so.
- **Still open:** a store in a library's code, a function that takes the object as an `Object`, and a reflective call of another class's method. To refuse all fields whenever a library gets the object would fail each constructor that logs or registers it.
- **Cost:** more class files are read for such a constructor. Its helper's store to that field of another object now counts too.
- **Tests:** `FirstValuesIT.soIsOneThatGetsTheObjectInAnyOtherWay` and the four after it. `aLibrarysStoreIsRefusedToo` is expected to fail.
