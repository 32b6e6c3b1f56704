# A new field that a constructor set indirectly read zero or empty (fixed)

- **Found** by an independent, model-run test of the services, with an `init()` method and a lambda.
- **Cause:** a store that the analysis could not follow was taken for no store.
- **Fix:** it now makes the value unknown, so the read throws. `Callees` finds such stores, and uses of the field's object, in lambdas, inner classes, default methods and other classes' methods that take the object.
  The same mistake hid a value that is worked out from an argument, a store that a caught exception skips, and a list that a constructor fills through its parameter.
- **Not seen:** a helper that uses reflection.
- **Cost:** `this.total = price * count` and `this.note = builder.note` read zero and null, and now throw until the field is listed. `AddedFieldsIT` had asserted that zero, which no constructor gives.
- **Tests:** `FirstValuesIT.whatAConstructorSetsIndirectlyIsRefused` and `copiesNullChecksAndOtherInstancesRefuseNothing`.
