# An added field read zero if its helper got the object indirectly

- **Found by:** an independent, model-run test of the clients and connectors.
- **Showed:** a constructor set a new field through a builder, a holder's field, a list, a generic interface or another class's `Consumer`. An older object read 0, where it should throw.
- **Cause:** `Callees` followed only the calls that it saw take the object. Any other way out counted as no store.
- **Fix:** once a constructor uses `this` for more than its own fields and methods, all its calls into the program are followed, with the objects and lambdas of the statics that they read.
- **Not seen:** a store by reflection or a field updater, and a function of the JDK's types that reaches the constructor as an argument, or that no static's own initializer makes.
- **Cost:** more class files are read for such a constructor. Its helper's store to that field of another object now counts too.
- **Test:** `FirstValuesIT.soIsOneThatGetsTheObjectInAnyOtherWay`.
